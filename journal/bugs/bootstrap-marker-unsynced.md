# A power loss emptied the marker that refuses a second bootstrap

**Found by** a model testing power losses.

**How it showed.** After the power loss and a lost volume, `party bootstrap` succeeded again.

**Cause.** The marker was written without a sync, and one with other content was ignored.

**Fix.** It is replaced atomically and synced. A marker that names no other cluster refuses the bootstrap, which covers the emptied ones of 0.4.0.

**Tests.** `an_emptied_marker_still_refuses_a_second_bootstrap`.

**Cost.** None.
