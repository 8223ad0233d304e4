# A power cut after init emptied the .gitignore that guards the keys

**Found by** an independent test of the core, by a model.

**How it showed.** After a cut, `prod/.gitignore` had no bytes, and `git add --all` staged every private key.

**Cause.** That one file was written with `os.WriteFile`, as were all those of `rulebook new`.

**Fix.** A new folder is synced as a whole before it is moved into place, and [a lint](../durable-files.md) forbids the raw calls.

**Test.** `TestAPowerCutAfterACommandTakesNoneOfItsFiles`.

**Cost.** `rulebook new` syncs each of its files.
