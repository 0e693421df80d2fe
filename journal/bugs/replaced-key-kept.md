# A replaced key stayed on disk

**Found by** models testing backup and restore, and power losses.

| how it showed | cause | fix |
| --- | --- | --- |
| Under the shipped unit, `identity.key` kept the replaced key. | `ProtectSystem=strict` made `/etc/quorate` read-only, and the party logged one warning. | The unit can write that directory. A party that cannot replace the key keeps trying, and its erasure has not ended until then. |
| If `identity.key` was a symbolic link, the link became a file, and the old key stayed at the target. | The new key was renamed onto the link. | The new key is created beside the target, and replaces it. One that release 0.4.0 left beside the link is still found. |
| A power loss after exit 0 brought the old key back. | The directory was not synced after the renaming. | It is synced. |
| After the first or the third, the next `key rotate` reported success without a new key. | It took the current key in `identity.key.next` for a pending one. | It ends the earlier rotation, and starts another. Only a command that first learns of the earlier one's effect counts as its repetition. |

The same file, left by a retired cluster, would have become the new cluster's key at its first rotation. `key generate` now refuses such a directory.

**Tests.** `the_service_unit_can_write_the_directory_of_the_key`, `a_rotation_replaces_the_target_of_a_link`,
`a_next_key_file_of_an_earlier_rotation_does_not_stand_for_a_new_key`. The sync itself was checked by cutting the power of an ext4 image, which needs root.

**Cost.** The party's process can write its configuration directory, which its user owned already. An installed unit must be replaced.
