package rulebook;

/** The rules said no, and nothing changed. */
public final class DeclinedException extends RulebookException {
    private static final long serialVersionUID = 1;

    private final transient Answer<?> answer;

    DeclinedException(String reason, Answer<?> answer) {
        super(reason);
        this.answer = answer;
    }

    public String reason() {
        return getMessage();
    }

    /** Returns the answer, whose reply has the method's usual type. */
    public Answer<?> answer() {
        return answer;
    }
}
