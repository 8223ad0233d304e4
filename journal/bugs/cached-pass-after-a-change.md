# `go test` could show a cached pass after a change to the SDK

**How it showed.** It was admitted in the journal, for tests that build rules without the kit.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Another process builds the rules, and the go command sees only what a test imports or opens. The SDK's `_wasm.go` files are neither.

**Fix.** Every build of rules lists the folders of their sources, as only the kit did. The scripts, whose rules are built by the program under test, list every folder of the repository.

**Test.** `TestATestThatBuildsRulesDependsOnTheSDK` failed without the fix. The scripts' part has no test.

**Cost.** One more `go list` for each build of rules, unmeasured.

**Attack.** An independent tester changed `sdk/guest_wasm.go` after a cached pass of a test of the sandbox, and the test ran again. The scripts' part was only read.
