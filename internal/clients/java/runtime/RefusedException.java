package rulebook;

/** No try of the call ran, and none will. */
public final class RefusedException extends RulebookException {
    private static final long serialVersionUID = 1;

    private final String code;
    private final boolean retryable;

    RefusedException(Setback setback) {
        super(setback.code + ": " + setback.getMessage());
        this.code = setback.code;
        this.retryable = setback.retryable;
    }

    public String code() {
        return code;
    }

    /** Reports whether the same call may succeed later. */
    public boolean retryable() {
        return retryable;
    }
}
