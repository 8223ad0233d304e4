# A new history hid a method

At a change of history the Go client discards the descriptions that it holds. If that fell between fetching one and encoding a call with it, the call failed as `unknown_method`, without being sent.
`call --batch --answers` took that for a voter's word that it lacked an answer.

The client now learns again if a change of history has overtaken it.

`TestAnswersAreGivenUpOnlyOnEachVotersOwnWord` found it in a whole run of CI, since its two clusters have two histories. Repeating its first case some 200 times on busy cores gave 23 such errors.
No test forces the race.

An independent review of that fix found the opposite race. A lost history's description could arrive after the change, and be kept. Later calls then left in its encoding, under the new history's name, so no replica would refuse them.
The client now asks again for a description that a change of history has overtaken. `TestAHistoryOvertakesADescription` forces that order.

[A second review](../reviews/describe.md) forced the first race too, and found a third.
