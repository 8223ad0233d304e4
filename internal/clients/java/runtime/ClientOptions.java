package rulebook;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Where the cluster is. Each method returns a changed copy. */
public final class ClientOptions {
    final Path folder;
    final List<String> addresses;
    final String site;

    private ClientOptions(Path folder, List<String> addresses, String site) {
        this.folder = folder;
        this.addresses = addresses;
        this.site = site;
    }

    /** Names a caller's credentials, or the folder of {@code rulebook dev}. */
    public static ClientOptions folder(Path folder) {
        return new ClientOptions(Objects.requireNonNull(folder, "folder"), List.of(), null);
    }

    /** Names the replicas of {@code rulebook dev}, as HOST:PORT. */
    public static ClientOptions addresses(String... addresses) {
        return new ClientOptions(null, List.of(addresses), null);
    }

    /** Names replicas as HOST:PORT, in place of those that the folder lists. */
    public ClientOptions withAddresses(String... replicas) {
        return new ClientOptions(folder, List.of(replicas), site);
    }

    /** Names the site whose replicas to prefer. */
    public ClientOptions withSite(String preferred) {
        return new ClientOptions(folder, addresses, preferred);
    }
}
