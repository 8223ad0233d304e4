# Three messages misled a restore

**Found by** a model's trial of the product, in a carrier's role.

| How it showed | Cause | Fix |
|---|---|---|
| `versions` showed version 1 as "1 to 2,170,306", and a restore to that index had version 2 | The upgrade's own command runs under the old version, and the state after it has the new | The table leaves that index out. A restore that ends on an activation says so, and names `--before-version` |
| `restore` called an export "damaged on disk" | Its first four bytes were read as a length | A file that begins as an export does, or is compressed, is called that |
| `feed` advised an archive that began too late | A replica does not know where an archive begins | The advice says so, and the archive's error says what it can give |

The JSON of `versions` is unchanged, since programs use its ranges to find each index's version. We also left `--until-index` exact. To stop one command short would lose an upgrade that happened to be an idle cluster's last command.

**Test.** `near-misses.txtar`.
