# Two rows of a stored list got one amount

**Found by** a model testing the upgrade from release 0.3.0.

**How it showed.** That release accepted a list with an ID in NFC and in NFD. After the upgrade, both amounts were booked to the first row, with exit 0.

**Cause.** A file's rows are summed by their normalized ID, and the first matching row of the list took the sum. A test even expected that.

**Fix.** The row with the file's own form takes the amount. A file that has both forms of such an ID is refused with the cause.

**Rejected.** Keeping both sums, which every check of a net amount would have to know, for lists that can no longer be created.

**Test.** `a_stored_list_with_two_unicode_forms_keeps_its_groups_and_merges_no_amounts`. **Cost.** Such a series needs an amendment.
