# Usual titles were ignored, and the group 0 passed among numeric IDs

**Found by** a model that tried to break the fixes of the file readers.

**How it showed.** The previous day's file was accepted if its `As of` row had a time or a date cell. Amounts under `Amounts in Swiss francs`, `Amounts (USD)` or
`Currency: BHD` counted as euros. Unrelated counterparties with the group `0` were added up beside the groups 4711023 and 5820417.

**Cause.** Rows above the header lost their date cells, and only a bare date was compared. A currency had to follow `in` directly, and to be one of 45 codes. An unlisted number was never an ID.

**Fix.** The date of such a row must be the job's, as written or in UTC. A currency may follow its country or `denominated in`, stand in brackets after the table's name, and be any code of ISO 4217
in capitals. Under a heading such as `group_id`, integers are IDs if none is below 100 and one is not round.

**Rejected.**
- Comparing the time of a title, which is usually local. A time with a zone's abbreviation is not read, since that zone may have another date.
- Taking any three capitals after `Currency:` as a code: `ALL` and `LCY` are usual there.
- Refusing `side` beside an assigned `D/C` if both `long` and `short` have debits and credits. That is an export of trades whose values have their own signs, and it is accepted with
  signed amounts too. The option only says how the file writes those signs, and nothing in the file shows a second negation.
- Refusing a `multiplier` of 1 beside an assigned `EUR k`. A factor of 1 leaves thousands as thousands, so the columns do not contradict each other. The manual now states both rules.

**Tests.** `titles_and_notes.rs`, `the_group_zero_is_a_default_among_numeric_ids`, `a_second_column_that_leaves_the_amounts_unchanged_is_accepted`.

**Cost.** A real group `0` among such IDs needs a row in the list.
