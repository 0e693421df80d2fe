# `job amend --check` ignores `min_holder_count`

**Found by** a model testing the clients.

**How it showed.** The banks demanded 2 holders, and the desk checked `--min-holders 0`. The check did not say that they refuse new inputs. After the amendment every submission failed.

**Cause.** The signed terms of an input store 0 for that key, and the check reads them.

**Fix.** None yet. It needs another field in the signed terms.

**Tests.** `a_check_names_the_banks_whose_policies_demand_the_minimum_of_holders` is an expected failure.

**Cost.** None.
