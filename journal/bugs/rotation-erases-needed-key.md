# A rotation erased the key that an unretired epoch needed

**Found by** a model testing changes of the parties.

**How it showed.** A bank ran `key rotate` just after `--remove-party` had taken effect. Its party exited as if it had finished, and no restart
brought it back. Where the old quorum needed that party, the unmoved results were lost and the epoch never retired.

**Cause.** The client replaced `identity.key` as soon as the latest version gave the member no party. The running party reloaded the file, lost its
role, and took that for its removal. `cluster change --remove-party X --rekey X` replaced the key as early.

**Fix.** `promote_next_identity` takes the live epochs, and keeps a key with which one of them has a party. A party passes the epochs of its
certified chain. A client assumes that the last two are live, unless t+1 parties report the retirement, for which `key rotate` waits.
A `Host` keeps the key of each role until that role's epoch retires, whatever the files hold.

**Rejected.** A third file for the old key: it needs the same proof of the retirement before its deletion, and every backup procedure would have to name it.

**Tests.** `the_key_of_a_removed_party_stays_until_its_epoch_retires`, `a_key_stays_while_a_live_epoch_has_a_party_with_it`.

**Cost.** Such a rotation is in effect at once, but the command returns only after the retirement, or exits 3. A roster view has one more field.
