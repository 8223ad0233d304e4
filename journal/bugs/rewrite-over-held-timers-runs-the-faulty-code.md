# A rewrite or a job could begin over timers that awaited a repair

**Who found it.** An independent test of the fixes to steps, by a model.

**How it showed.** A change of layout left 100 such keys stuck, and the repair that freed them could only run the earlier, faulty code. A job's dry run left them out, and the job was called paused.

**Cause.** Our hold on a dropped repair's timers did not keep a pass from beginning.

**Fix.** While any timer is held, a replica refuses an upgrade without a repair, a job, its dry run and a drop, as `repair_needed`. The state machine does not know whether any is, and would have had to refuse after every such rollback.

**Test.** `timers.txtar`.

**Cost.** None.
