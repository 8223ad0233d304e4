package rulebook;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpClient;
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

    private final String address;
    private final AtomicReference<Body> body = new AtomicReference<>(Body.UNSENT);
    private final BlockingQueue<Object> arrivals = new LinkedBlockingQueue<>(); // chunks, and then END or a Throwable
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final Future<?> response;
    private volatile int status;
    private boolean ended;

    /** Starts a POST, or a GET if there is no content. */
    Exchange(HttpClient http, String address, HttpRequest.Builder request, byte[] content) {
        this.address = address;
        if (content != null) {
            request.POST(HttpRequest.BodyPublishers.fromPublisher(to -> publish(content, to), content.length));
        }
        var sending = http.sendAsync(request.build(), head -> {
            status = head.statusCode();
            return HttpResponse.BodySubscribers.fromSubscriber(new Receiver());
        });
        sending.exceptionally(failure -> {
            arrivals.add(failure);
            return null;
        });
        response = sending;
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
        return new Setback(cause instanceof CertificateException ? "untrusted" : "unreachable", address + ": " + cause, true, giveUp());
    }

    /** Closes the connection, unless the response has ended and another request can use it. */
    @Override
    public void close() {
        if (!ended) {
            subscription.thenAccept(Flow.Subscription::cancel);
            response.cancel(true);
        }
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
            throw new Setback("silent", address + " did not answer in time", true, giveUp());
        }
        if (arrival instanceof Throwable failure) {
            throw broken(failure);
        }
        ended = arrival == END;
        if (!ended) {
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
