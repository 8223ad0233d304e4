# The Kafka exporter said nothing while its archive's folder hung

**Found by** a model's reading of the exporter.

**How it showed.** Nothing was delivered or logged, and `--stats` gave no cause.

**Cause.** It reported only errors, and a folder that hangs gives none.

**Fix.** It says so when its source has given nothing for 30 s.

**Test.** `TestAnExporterSaysThatItsSourceStandsStill`.

**Cost.** A large archive that takes that long to load draws the same warning.
