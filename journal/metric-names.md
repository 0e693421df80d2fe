# Metric names that the linter of Prometheus flags

Thirteen gauges end in `_count`, which Prometheus reserves for histograms and summaries, and `randomness_wait_milliseconds` is not in a base unit. Both work: no histogram has one of those stems.

| option | cost |
| --- | --- |
| Rename them | Every operator's dashboards and own alerts silently get no data, and an alert without data does not fire. |
| Export both names for a release | It is code that only keeps old programs running. |
| **Keep them** | A warning of `promtool check metrics`. |

Users gain nothing from the break, so the names stay. New metrics should avoid both forms.
