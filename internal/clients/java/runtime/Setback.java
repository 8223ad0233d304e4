package rulebook;

import java.util.Map;

/** Why one try got no answer. It never leaves the client. */
final class Setback extends Exception {
    private static final long serialVersionUID = 1;

    final String code;
    final boolean retryable;
    final boolean unknown;

    Setback(String code, String message, boolean retryable, boolean unknown) {
        super(message, null, false, false);
        this.code = code;
        this.retryable = retryable;
        this.unknown = unknown;
    }

    /** Makes one that another try would not mend, about something that was not sent. */
    static Setback lasting(String code, String message) {
        return new Setback(code, message, false, false);
    }

    /** Reads an error as a replica writes it. */
    static Setback of(Map<String, Object> refusal) {
        if (refusal.get("retryable") instanceof Boolean retryable && refusal.get("unknown") instanceof Boolean unknown) {
            return new Setback(Json.text(refusal, "code"), Json.text(refusal, "message"), retryable, unknown);
        }
        throw new IllegalArgumentException("the response is not a replica's");
    }

    /** Keeps the thread's interrupt for its owner to see. */
    static Setback interrupted(boolean unknown) {
        Thread.currentThread().interrupt();
        return new Setback("interrupted", "the thread was interrupted", false, unknown);
    }

    boolean is(String other) {
        return code.equals(other);
    }
}
