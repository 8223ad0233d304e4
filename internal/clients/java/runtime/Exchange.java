package rulebook;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * One request and its response. It adds two things that HttpClient lacks: a time limit on the response's body, and
 * knowing whether a request that failed was sent.
 */
final class Exchange implements AutoCloseable {
    private enum Body { UNSENT, SENT, WITHHELD }

    private static final byte[] END = {};

    private final Replica.Route route;
    private final boolean fair;
    private final AtomicReference<Body> body = new AtomicReference<>(Body.UNSENT);
    private final BlockingQueue<Object> arrivals = new LinkedBlockingQueue<>(); // chunks, and then END or a Throwable
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final CompletableFuture<Future<?>> response; // once the address is known
    private volatile int status;
    private boolean ended;

    /** Starts the request. Silence counts against the route only if the try is fair. */
    Exchange(Replica.Route route, Request request, boolean fair) {
        this.route = route;
        this.fair = fair;
        response = route.uri(request.path()).thenApply(uri -> send(uri, request));
        response.exceptionally(this::fail);
    }

    /** Returns the next chunk of a successful response, or null at its end. The deadline is one of System.nanoTime. */
    byte[] next(long deadline) throws Setback {
        byte[] chunk = take(deadline);
        if (status != 200) {
            Map<String, Object> refusal = rest(chunk, deadline);
            try {
                throw Setback.of(refusal);
            } catch (IllegalArgumentException e) {
                throw broken(e);
            }
        }
        return ended ? null : chunk;
    }

    /** Returns the whole of a successful response. */
    Map<String, Object> json(long deadline) throws Setback {
        byte[] first = next(deadline);
        return rest(first == null ? END : first, deadline);
    }

    /** Takes a broken connection, or a response that is not a replica's, for a request that may have run if it was sent. */
    Setback broken(Throwable failure) {
        Throwable cause = failure;
        while (cause.getCause() != null && !(cause instanceof CertificateException)) {
            cause = cause.getCause();
        }
        route.failed();
        String code = cause instanceof CertificateException ? "untrusted" : "unreachable";
        return new Setback(code, route.address() + ": " + cause, true, giveUp());
    }

    /** Closes the connection, unless the response has ended and another request can use it. */
    @Override
    public void close() {
        if (!ended) {
            subscription.thenAccept(Flow.Subscription::cancel);
            response.thenAccept(sending -> sending.cancel(true));
            response.cancel(true);
        }
        route.leave();
    }

    private Future<?> send(URI uri, Request request) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(uri).headers(request.headers());
        byte[] content = request.body();
        if (content != null) {
            builder.POST(HttpRequest.BodyPublishers.fromPublisher(to -> publish(content, to), content.length));
        }
        var sending = route.http().sendAsync(builder.build(), head -> {
            status = head.statusCode();
            return HttpResponse.BodySubscribers.fromSubscriber(new Receiver());
        });
        sending.exceptionally(this::fail);
        return sending;
    }

    private <T> T fail(Throwable failure) {
        arrivals.add(failure);
        return null;
    }

    private Map<String, Object> rest(byte[] first, long deadline) throws Setback {
        var text = new ByteArrayOutputStream();
        for (byte[] chunk = first; !ended; chunk = take(deadline)) {
            text.writeBytes(chunk);
        }
        try {
            return Json.parse(text.toString(StandardCharsets.UTF_8));
        } catch (IllegalArgumentException e) {
            throw broken(e);
        }
    }

    private byte[] take(long deadline) throws Setback {
        Object arrival;
        try {
            arrival = arrivals.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw Setback.interrupted(giveUp());
        }
        if (arrival == null) {
            if (fair) {
                route.failed();
            }
            throw new Setback("silent", route.address() + " did not answer in time", true, giveUp());
        }
        if (arrival instanceof Throwable failure) {
            throw broken(failure);
        }
        ended = arrival == END;
        if (ended) {
            route.answered();
        } else {
            subscription.join().request(1);
        }
        return (byte[]) arrival;
    }

    /** Reports whether the request's body may have left. If not, it never will. */
    private boolean giveUp() {
        return body.compareAndExchange(Body.UNSENT, Body.WITHHELD) == Body.SENT;
    }

    private void publish(byte[] content, Flow.Subscriber<? super ByteBuffer> to) {
        if (body.compareAndExchange(Body.UNSENT, Body.SENT) == Body.WITHHELD) {
            throw new CancellationException();
        }
        HttpRequest.BodyPublishers.ofByteArray(content).subscribe(to);
    }

    /** Asks for the body only as fast as it is taken, so a slow reader of the feed holds little. */
    private final class Receiver implements Flow.Subscriber<List<ByteBuffer>> {
        @Override
        public void onSubscribe(Flow.Subscription given) {
            subscription.complete(given);
            given.request(16);
        }

        @Override
        public void onNext(List<ByteBuffer> buffers) {
            ByteBuffer chunk = ByteBuffer.allocate(buffers.stream().mapToInt(ByteBuffer::remaining).sum());
            buffers.forEach(chunk::put);
            arrivals.add(chunk.array());
        }

        @Override
        public void onError(Throwable failure) {
            arrivals.add(failure);
        }

        @Override
        public void onComplete() {
            arrivals.add(END);
        }
    }
}
