# The console showed what was no longer so

A model's test with the page left open found seven faults, and freezing the tab found one more. Most came from something that the page remembered for too long.

| Fault | Cause | Now |
|---|---|---|
| A retried job's first run went back to "running" | The list of jobs was read again only for a new id, and a retry has the old one | It goes by the index of the run |
| Removed voters were missed | The page had seen them as learners, and took them for observers that were lost | No name in the list of voters is remembered so |
| A new cluster at the same address had the old rules' name | Versions were cached by their number | All is forgotten when the status names another history |
| "1 of 3 replicas serving" while two were frozen | The survey took the first status, and then waited 2 s for the others | It asks again after giving up on a voter |
| Long labels pushed a date out of its card | The left half of a row could not shrink | Rows wrap |
| Spaces in a key were merged, and U+202E reversed the page's words | Text was only kept from being parsed | An unusual key is shown as a JSON string, and marks of direction are spelled out everywhere |
| "None is under way" during an upload or a rehearsal | The status has nothing on either | Each replica tells the survey which staged module an operator's client is busy with |
| A frozen tab kept a healthy title, and on waking showed an old survey as new | Nothing noticed the gap | It says "Not watching", then "Catching up", and drops that survey |

I first meant to show every staged module as an upgrade under way. But dry runs and abandoned uploads stay staged, so the state cannot tell.

Chrome runs a chain of timers only once a minute in a tab that has long been hidden, so each timer is now set after a response. No test covers that, since it takes five minutes to set in.

**Tests.** `console-changes.txtar`, `console-stopped.txtar` and `console-timers.txtar` in a browser, and `TestSurveyReportsNoServiceThatEndedWhileItWaited`.

**Found later, by CI.** If a tab froze while a request was under way, that request's timer fired on waking, and the page said "No connection" of a sound replica. It now notes when it froze, and says "Catching up". `console-stopped.txtar` failed on that, and is unchanged.
