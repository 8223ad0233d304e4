package rulebook;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Tries a request at one replica after another, until it has an answer. Times are those of System.nanoTime. */
final class Tries {
    /** These refusals ask for a pause. Any other that is retryable asks for another replica. */
    private static final Set<String> BUSY = Set.of("overloaded", "receipts_full", "catching_up", "not_ready", "record_stuck", "state_full");

    private Tries() {}

    /** Returns the first answer, or throws a setback that is unknown if that of any try was. */
    static Map<String, Object> send(Cluster cluster, Request request, long giveUp) throws Setback {
        long timeout = giveUp - System.nanoTime();
        long usual = cluster.patience();
        long patience = usual;
        var failed = new ArrayList<Replica>();
        var untrusted = new HashSet<Replica>();
        Setback verdict = new Setback("silent", "the time ran out before the first try", true, false);
        boolean unknown = false;
        boolean needsVoter = false;
        int failures = 0;
        while (!cluster.closed && giveUp - System.nanoTime() > 0) {
            Replica replica = cluster.choose(failed, needsVoter);
            Long silentSince = replica.silentSince;
            long began = System.nanoTime();
            long deadline = began + Math.min(patience, giveUp - began);
            // A caller's short timeout says nothing about a replica, until such silences add up to a whole patience.
            boolean fair = deadline - (silentSince == null ? began : silentSince) >= usual;
            Setback setback;
            try {
                Map<String, Object> answer = replica.ask(request, deadline, fair);
                cluster.served(replica, System.nanoTime() - began);
                return answer;
            } catch (Setback e) {
                setback = e;
            }
            unknown |= setback.unknown;
            if (setback.is("untrusted") && untrusted.add(replica) && untrusted.size() == cluster.replicas.size()) {
                setback = Setback.lasting(setback.code, setback.getMessage());
            }
            if (failures == 0 || !setback.is("silent") && !setback.is("unreachable")) { // Those say least about the cause.
                verdict = setback;
            }
            if (!setback.retryable) {
                break;
            }
            if (setback.is("not_relayed")) { // It still serves the other calls.
                replica.observer = true;
                needsVoter = true;
                if (!cluster.voters().isEmpty()) {
                    continue;
                }
                failed.add(replica);
            } else if (setback.is("silent") && !fair) {
                replica.silentSince = silentSince == null ? began : silentSince;
            } else if (!BUSY.contains(setback.code)) {
                replica.shunnedAt = System.nanoTime();
                failed.add(replica);
            }
            failures++;
            if (setback.is("silent")) {
                patience = Math.min(2 * patience, Cluster.MOST_PATIENCE);
            }
            // A last try with no time for its answer would turn a sure refusal into an unknown.
            long pause = setback.is("silent") ? 0 : Cluster.backoff(failures);
            long reserve = unknown ? 0 : Math.min(usual, timeout / 2);
            if (pause + reserve > giveUp - System.nanoTime()) {
                break;
            }
            try {
                TimeUnit.NANOSECONDS.sleep(pause);
            } catch (InterruptedException e) {
                throw Setback.interrupted(unknown);
            }
        }
        if (cluster.closed) {
            verdict = Setback.lasting("closed", "the client was closed");
        }
        throw new Setback(verdict.code, verdict.getMessage(), verdict.retryable, unknown);
    }
}
