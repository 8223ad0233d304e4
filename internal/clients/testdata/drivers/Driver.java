import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import rulebook.till.Answer;
import rulebook.till.ClientOptions;
import rulebook.till.DeclinedException;
import rulebook.till.FailedException;
import rulebook.till.Feed;
import rulebook.till.FeedPart;
import rulebook.till.FeedQuery;
import rulebook.till.Key;
import rulebook.till.Position;
import rulebook.till.RefusedException;
import rulebook.till.TillClient;
import rulebook.till.TillClient.BalanceArgs;
import rulebook.till.TillClient.CloseArgs;
import rulebook.till.TillClient.EchoArgs;
import rulebook.till.TillClient.EchoArgsLine;
import rulebook.till.TillClient.EchoArgsLines;
import rulebook.till.TillClient.EchoReply;
import rulebook.till.TillClient.PaidEvent;
import rulebook.till.TillClient.PayArgs;
import rulebook.till.TillClient.PayReply;
import rulebook.till.UnknownException;
import rulebook.till.Write;

/** Answers the suite's commands with the Java client. driver_test.go lists them. */
public final class Driver {
    private static final Executor NEW_THREAD = work -> new Thread(work).start();

    private final Queue<String> payments = new ConcurrentLinkedQueue<>();
    private volatile TillClient client;
    private volatile boolean stopped;
    private volatile long followUntil = Long.MAX_VALUE;
    private Supplier<String> retry;
    private List<CompletableFuture<Void>> payers;
    private CompletableFuture<String> follower;

    private Driver() {}

    public static void main(String[] args) throws IOException {
        var driver = new Driver();
        var requests = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String request = requests.readLine(); request != null; request = requests.readLine()) {
            System.out.println(driver.explain(request.split(" ")));
        }
    }

    private String explain(String[] words) {
        try {
            return obey(words);
        } catch (DeclinedException e) {
            return "declined " + e.reason();
        } catch (FailedException e) {
            return "failed " + e.reason();
        } catch (RefusedException e) {
            System.err.println(e);
            return "refused " + e.code();
        } catch (UnknownException e) {
            System.err.println(e);
            return "unknown " + e.code();
        } catch (IllegalArgumentException | IOException e) {
            System.err.println(e);
            return "invalid";
        }
    }

    private String obey(String[] words) throws IOException {
        return switch (words[0]) {
            case "connect" -> connect(ClientOptions.folder(Path.of(words[1])), words[2], Duration.ofMillis(Long.parseLong(words[3])));
            case "close" -> {
                client.close();
                yield "closed";
            }
            case "pay" -> pay(new PayArgs(words[1], Long.parseLong(words[2])), words.length == 3 ? Key.random() : keyOf(words));
            case "keyless" -> pay(new PayArgs(words[1], Long.parseLong(words[2])), null);
            case "again" -> retry.get();
            case "leave" -> leave(new PayArgs(words[1], Long.parseLong(words[2])), Key.random(), client);
            case "hurry" -> "ok " + client.withTimeout(Duration.ofMillis(Long.parseLong(words[1]))).balance(new BalanceArgs()).reply();
            case "say" -> "ok " + client.echo(new EchoArgs().withText(words[1])).reply().text();
            case "balance" -> "ok " + client.balance(new BalanceArgs().withAccount(words[1])).reply().balance();
            case "crash" -> "ok " + client.crash().reply();
            case "stamp" -> "ok " + client.stamp().reply().serial();
            case "start" -> start(words[1]);
            case "paid" -> {
                payers.forEach(payer -> payer.getNow(null));
                yield Integer.toString(payments.size());
            }
            case "stop" -> {
                stopped = true;
                payers.forEach(CompletableFuture::join);
                yield String.join(" ", payments);
            }
            case "follow" -> {
                follower = CompletableFuture.supplyAsync(() -> read(FeedQuery.after(Position.START), true), NEW_THREAD);
                yield "following";
            }
            case "followed" -> {
                followUntil = Long.parseLong(words[1]);
                yield follower.join();
            }
            case "feed" -> {
                var after = new Position(Long.parseLong(words[1]), words[2]);
                yield read(FeedQuery.after(after).until(Long.parseLong(words[3])).keys(words[4]), false);
            }
            case "bench" -> bench(Integer.parseInt(words[1]), Integer.parseInt(words[2]), Integer.parseInt(words[3]));
            case "types" -> types();
            default -> throw new AssertionError(words[0]);
        };
    }

    private String connect(ClientOptions options, String site, Duration timeout) throws IOException {
        client = new TillClient(site.equals("-") ? options : options.withSite(site)).withTimeout(timeout);
        return "connected";
    }

    private static Key keyOf(String[] words) {
        return new Key(words[3], Instant.ofEpochSecond(Long.parseLong(words[4])), Duration.ofSeconds(Long.parseLong(words[5])));
    }

    private String leave(PayArgs args, Key key, TillClient through) {
        retry = () -> pay(args, key);
        CompletableFuture.runAsync(() -> through.pay(args, key), NEW_THREAD);
        return "left";
    }

    private String pay(PayArgs args, Key key) {
        retry = () -> pay(args, key);
        try {
            Answer<PayReply> answer = key == null ? client.pay(args) : client.pay(args, key);
            assert answer.keptUntil().orElseThrow().isAfter(answer.time());
            return "ok " + answer.reply().balance();
        } catch (UnknownException e) {
            retry = () -> pay(args, e.key());
            throw e;
        }
    }

    private static List<CompletableFuture<Void>> together(int count, IntConsumer work) {
        return IntStream.range(0, count).mapToObj(worker -> CompletableFuture.runAsync(() -> work.accept(worker), NEW_THREAD)).toList();
    }

    private String start(String prefix) {
        var next = new AtomicInteger();
        payers = together(8, worker -> {
            while (!stopped) {
                String account = prefix + next.getAndIncrement();
                Answer<PayReply> answer = client.pay(new PayArgs(account, 1));
                payments.add("%d/pay/ok/%s/%d/%2$s=1".formatted(answer.index(), account, answer.reply().balance()));
                LockSupport.parkNanos(10_000_000);
            }
        });
        return "started";
    }

    private String read(FeedQuery query, boolean following) {
        var lines = new ArrayList<String>();
        try (Feed feed = client.feed(query)) {
            for (FeedPart part : feed) {
                long until = following ? followUntil : Long.MAX_VALUE;
                part.writes().stream().filter(write -> write.index() <= until).map(Driver::describe).forEach(lines::add);
                if (part.position().index() >= until) {
                    break;
                }
            }
        }
        return String.join(" ", lines);
    }

    private static String describe(Write write) {
        var words = new ArrayList<>(List.of(Long.toString(write.index()), write.method(), write.outcome()));
        if (write.method().equals("pay")) {
            words.addAll(List.of(write.args(PayArgs.TYPE).account(), Long.toString(write.reply(PayReply.TYPE).balance())));
        }
        write.steps().forEach(step -> words.add(step.name()));
        Stream.concat(write.events().stream(), write.steps().stream().flatMap(step -> step.events().stream()))
                .forEach(event -> words.add(event.key() + "=" + event.value(PaidEvent.TYPE).balance()));
        return String.join("/", words);
    }

    private String bench(int items, int workers, int calls) {
        List<EchoArgsLines> lines = IntStream.range(0, items).mapToObj(i -> new EchoArgsLines(i).withTags(List.of("tag"))).toList();
        var left = new AtomicInteger(calls);
        together(workers, worker -> {
            while (left.getAndDecrement() > 0) {
                if (items == 0) {
                    client.pay(new PayArgs("bench" + worker, 1));
                } else if (client.echo(new EchoArgs().withLines(lines)).reply().lines().size() != items) {
                    throw new AssertionError("the reply lacks lines");
                }
            }
        }).forEach(CompletableFuture::join);
        return "done";
    }

    private String types() {
        roundTrips();
        refusesMisfits();
        Thread.currentThread().interrupt();
        try {
            throw new AssertionError(client.echo(new EchoArgs()));
        } catch (RefusedException e) {
            assert e.code().equals("interrupted") && Thread.interrupted();
        }
        return "checked";
    }

    private void roundTrips() {
        EchoArgs common = new EchoArgs()
                .withU8(255).withU16(0xffff).withU32(0xffff_ffffL).withU64(BigInteger.TWO.pow(64).subtract(BigInteger.ONE))
                .withText("\"\\\n\0\u2028é😀<").withBlobs(List.of(new byte[0], new byte[] {0, -1})).withPair(List.of((1L << 53) + 1, 0L))
                .withRatios(List.of(0.1, 0.0, 1e300, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.NaN))
                .withLine(new EchoArgsLine(2).withTags(List.of("a", ""))).withLines(List.of(new EchoArgsLines(3)));
        EchoArgs highest = common.withFlag(true).withI8(127).withI16(Short.MAX_VALUE).withI32(Integer.MAX_VALUE).withI64(Long.MAX_VALUE);
        EchoArgs lowest = common.withI8(-128).withI16(Short.MIN_VALUE).withI32(Integer.MIN_VALUE).withI64(Long.MIN_VALUE);
        for (EchoArgs args : List.of(highest, lowest)) {
            EchoReply reply = client.echo(args).reply();
            assert reply.toString().equals(args.toString()) : reply;
            assert reply.equals(client.echo(args).reply()) && reply.i64() == args.i64() && reply.u64().equals(args.u64());
            assert reply.text().equals(args.text()) && reply.ratios().equals(args.ratios());
            assert Arrays.equals(reply.blobs().get(1), new byte[] {0, -1});
        }
        assert client.echo(new EchoArgs().withPair(List.of(1L))).reply().pair().equals(List.of(1L, 0L));
        var odd = client.close_(new CloseArgs()
                .withFrom(1).withClass_(2).withAB_2(3).withAB(4).withProto(5).withConstructor(6).with_2fa(7).withTimeout(8).withKey(9));
        assert ((Map<?, ?>) odd.raw().get("reply")).values().toString().equals("[1, 2, 3, 4, 5, 6, 7, 8, 9]");
        assert odd.reply().class_() == 2 && odd.reply().aB() == 4 && odd.reply()._2fa() == 7;
        try {
            throw new AssertionError(client.pay(new PayArgs("nobody", -1)));
        } catch (DeclinedException e) {
            assert e.answer().reply() instanceof PayReply reply && reply.balance() == 0;
        }
    }

    private static void refusesMisfits() {
        var none = new EchoArgs();
        assert none.toString().equals("{}") && none.line().price() == 0 : none; // The line's price is required, and nobody gave one.
        assert !none.withLine(none.line().withTags(List.of("a"))).toString().contains("price");
        Map<String, Supplier<Object>> misfits = Map.of(
                "i8", () -> none.withI8(128),
                "u32", () -> none.withU32(-1),
                "u64", () -> none.withU64(BigInteger.TWO.pow(64)),
                "text", () -> none.withText("\ud800"),
                "pair", () -> none.withPair(List.of(1L, 2L, 3L)),
                "lines", () -> none.withLines(Arrays.asList(new EchoArgsLines[1])),
                "account", () -> new PayArgs(null, 1));
        misfits.forEach((field, make) -> {
            try {
                throw new AssertionError(make.get());
            } catch (IllegalArgumentException e) {
                assert e.getMessage().startsWith(field) : e;
            }
        });
    }
}
