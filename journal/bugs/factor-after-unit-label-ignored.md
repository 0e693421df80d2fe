# A factor after `Unit:` and a currency was ignored

**Found by** a model testing the clients.

**How it showed.** Amounts under `Unit: EUR 1,000` or `Unit: EUR 1 million` were accepted as units of 1.

**Cause.** Only `in` could introduce a factor across a currency, or make `1 million` a unit instead of a quantity.

**Fix.** `has_unit_label` decides both for every text. `Business unit`, `Trading unit` and `Risk factor` are no such labels, and `1M` needs a currency or a colon, since it is also a tenor.

**Test.** `a_factor_after_the_label_of_a_unit_is_a_unit`.

**Cost.** Such a file needs `--scale`.
