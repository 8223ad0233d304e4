package rulebook;

/** A call that is not known to have taken effect, or a feed that cannot go on. */
public abstract sealed class RulebookException extends RuntimeException
        permits DeclinedException, FailedException, RefusedException, UnknownException {
    private static final long serialVersionUID = 1;

    RulebookException(String message) {
        super(message);
    }
}
