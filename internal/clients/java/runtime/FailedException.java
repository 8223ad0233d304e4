package rulebook;

/** The rules panicked or met a limit, and nothing changed. */
public final class FailedException extends RulebookException {
    private static final long serialVersionUID = 1;

    private final transient Answer<?> answer;

    FailedException(String reason, Answer<?> answer) {
        super(reason);
        this.answer = answer;
    }

    public String reason() {
        return getMessage();
    }

    /** Returns the answer, whose reply is null. */
    public Answer<?> answer() {
        return answer;
    }
}
