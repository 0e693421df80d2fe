# A dash in place of the cents made an amount negative

**Found by** a model that tried public bug reports of other systems.

**How it showed.** `4'800'000.-` and `4.800.000,-` were saved as negative amounts, so the largest exposure ranked last.

**Cause.** Every final dash was a minus sign, and a decimal mark needed no digits after it.

**Fix.** The one parser of amounts refuses a dash right after the decimal mark as ambiguous. `100,25-` and `5-` stay negative.

**Rejected.** Reading the dash as zero cents. A fixed-point export writes a negative whole amount as `80.-` too, and a file with only such amounts does not show which it is.

**Test.** `a_dash_in_place_of_the_cents_is_no_minus_sign`.

**Cost.** A file with this spelling must be exported with decimal places.
