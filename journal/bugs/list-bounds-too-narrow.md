# The bounds of sums over a list excluded real values

**Found by** a model testing the exactness of programs.

**How it showed.** `sum_groups` with as many groups as rows had the bounds of one row. Python's `&` took such a sum for a condition and released 2, and a program that could overflow built, but refused a valid list.

**Cause.** The builder typed a program for one placeholder: the longest list with the most groups, whose largest group is the smallest possible. The list's length, and the lower bound of a sum along it, were also those of the longest list.

**Fix.** The builder widens the types of the length, of group sums, and of sums and matrix products along the list, so that they hold for every list.

**Rejected.** Widening the types of decoded programs too would refuse stored ones, whose results are exact because they are typed again for their list.

**Tests.** `the_bounds_of_the_builder_hold_for_every_list`.

**Cost.** The builder refuses programs that overflow only for lists with a large group. A lower `max_row_count` or range fits them again.
