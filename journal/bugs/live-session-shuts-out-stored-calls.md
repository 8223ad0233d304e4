# A live data session shut out the calls that another node had stored

**Found by** a model that checked [the proof](../what-no-account-can-know.md) that an account must forget, and looked for the smallest case that it was said to cover.

**How it showed.** A data session reported every 150 s, while a voice node stored a call through an outage. Sent 70 minutes late, the call got `too_late` and was never charged. The account had run 33 requests.

**Cause.** The trace of a session's request lasts an hour, and then only its date is kept, in a span. The data session's spans covered the call's dates.

| Option | Verdict |
|---|---|
| Keep those traces for a day | [Some 60 GB more](../what-an-account-remembers.md) at the target load, and every request would unpack them |
| Keep only the highest date of any forgotten session | The fifth stored call makes the account forget the first, which shuts out the rest |
| **Note each forgotten session and each stray report for a day, in 8 bytes** | Chosen. A request that its session does not know can have run in no other way |

The notes only narrow a refusal, so the spans still serve an account that has had over 256. A dropped note leaves its date behind, and nothing up to that date is trusted.

**Cost.** By arithmetic, 264 bytes for an account with 33 sessions a day, or 8 GB for 30 million such, and at most 2 KiB for any. [A measurement](../what-an-account-remembers.md#what-the-notes-cost) agrees.

**Test.** `TestCallsThatWereStoredBesideALiveSessionAreChargedOnce`. The tester had read the rules before it changed the model from the mended page.
