# A Go call with nil arguments ran, though the rules required some

**Found by** an independent test of the front door, by a model.

**Cause.** The client checked only `json.RawMessage`, since a struct cannot tell zero from absent. With `nil`, every argument is absent, and the call ran with zeros.

**Fix.** It is checked as empty JSON is.

**Test.** `TestJSONThatLacksARequiredArgumentNeverRuns`.
