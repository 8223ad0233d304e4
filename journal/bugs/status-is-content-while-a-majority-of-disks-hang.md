# `status` was content while the disks of a majority hung

Found by an independent test of the operator's tools, by a model.

**How it showed.** With two volumes of three frozen, no call was answered. `status` exited with 0, `/readyz` was 200, `RulebookNotServing` never fired, `salvage` sent the operator to `backup`, and that hung.

**Cause.** A replica's state stays `serving` while it hears a majority. The margin knew of the hung disks, but only as "0 to spare".

**Fix.** The margin says `hung_majority`. `status`, `/readyz`, `rulebook_serving`, the console, `backup` and `salvage` go by it. `salvage` had the same refusal while every call got `disk_full`.

[An observer still said that it serves](observer-is-ready-while-a-majority-of-disks-hang.md), which kept the alert from firing. The alert now goes by the voters.

**Tests.** `hung-majority.txtar`, `small-disk.txtar`.

**Cost.** A majority whose every sync takes over 10 s is reported as not serving.
