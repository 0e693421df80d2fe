# Ordinary lists and program files were refused

**Found by** a model testing the clients.

| refused | cause | fix | test |
| --- | --- | --- | --- |
| A list with `limit_type` of `long` and `short`, or `limit_change` of `+` and `-` | The check for a bank's amounts takes such values for signs under any heading. | In a list, only a heading such as `sign` or `side` does. | `a_list_may_describe_its_limits_in_words_of_signs` |
| `Total assets in EUR bn` below `Limits in EUR` | Only an applied scale overrode a title about something else. | A title that names another column yields to one that gives the amounts no scale. | the same |
| `As of 01-06-2027` for 6 January | Dashes were read only with the day first. | Either reading matches, as with slashes. | `an_as_of_title_with_a_time_or_a_date_cell_must_have_the_date_of_the_job` |
| A program's file with an unread column `exposure` | Every file was first read as a report's input. | With a further column of numbers, that error waits for the job. | `a_column_exposure_that_the_program_does_not_read_is_ignored` |

Release 0.4.0 accepted the first three.

**Cost.** A report's file with a further column of numbers and a bad amount is refused once the job has been read, so an unreachable cluster gives exit 3 first. `input check FILE` needs no cluster.
