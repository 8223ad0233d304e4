package rulebook;

/** The write may have run, or may yet. To find out, make the same call again with this key. */
public final class UnknownException extends RulebookException {
    private static final long serialVersionUID = 1;

    private final String code;
    private final transient Key key;

    UnknownException(Setback setback, Key key) {
        super(setback.code + ": " + setback.getMessage() + " (the write may have run; its key is " + key.name() + ")");
        this.code = setback.code;
        this.key = key;
    }

    public String code() {
        return code;
    }

    public Key key() {
        return key;
    }
}
