# An amendment turned a lower minimum of banks into all banks

**Found by** a model testing changes of the members.

**How it showed.** A series had `--min-banks 4` of 5. After a removal, an amendment and an addition, reports with 4 banks failed.

**Cause.** A minimum that equals the number of suppliers means all banks, and the amendment stored 4 of 4.

**Fix.** Such an amendment keeps the original number and sets `has_fixed_minimum`. A policy that demands all banks refuses it, as it refused the series before.

**Tests.** `an_amendment_keeps_a_minimum_of_banks_that_removals_have_reached`.

**Cost.** One more variant of the signed specification.
