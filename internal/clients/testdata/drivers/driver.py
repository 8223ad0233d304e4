"""Answers the suite's commands with the Python client. driver_test.go lists them."""

import dataclasses
import itertools
import math
import os
import pickle
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest import mock

import till_client as till


def describe(write: till.Write) -> str:
    events = write.events + [event for step in write.steps for event in step.events]
    words = [str(write.index), write.method, write.outcome]
    if write.method == "pay":
        words += [write.args(till.PayArgs).account, str(write.reply(till.PayReply).balance)]
    words += [step.name for step in write.steps]
    return "/".join(words + [f"{event.key}={event.value(till.PaidEvent).balance}" for event in events])


class Driver:
    client: till.TillClient
    retry: Callable[[], str]
    follower: Future[list[str]]

    def __init__(self) -> None:
        self.pool = ThreadPoolExecutor(64)
        self.payers: list[Future[None]] = []
        self.payments: list[str] = []
        self.stopped = threading.Event()
        self.follow_until = math.inf

    def connect(self, folder: str, site: str, timeout_ms: str) -> str:
        self.client = till.TillClient(folder, site=None if site == "-" else site, timeout=int(timeout_ms) / 1000)
        return "connected"

    def close(self) -> str:
        self.client.close()
        return "closed"

    def pay(self, account: str, amount: str, *key: str) -> str:
        if not key:
            return self._pay(account, int(amount), till.Key.random())
        name, first_sent, lifetime = key
        made = till.Key(name, datetime.fromtimestamp(int(first_sent), UTC), timedelta(seconds=int(lifetime)))
        return self._pay(account, int(amount), made)

    def keyless(self, account: str, amount: str) -> str:
        return self._pay(account, int(amount), None)

    def _pay(self, account: str, amount: int, key: till.Key | None) -> str:
        self.retry = lambda: self._pay(account, amount, key)
        try:
            answer = self.client.pay(account=account, amount=amount, idempotency_key=key)
        except till.Unknown as unknown:
            handed_back = unknown.key
            self.retry = lambda: self._pay(account, amount, handed_back)
            raise
        assert answer.kept_until and answer.kept_until > answer.time
        return f"ok {answer.reply.balance}"

    def leave(self, account: str, amount: str) -> str:
        key, client = till.Key.random(), self.client
        self.retry = lambda: self._pay(account, int(amount), key)
        self.pool.submit(lambda: client.pay(account=account, amount=int(amount), idempotency_key=key))
        return "left"

    def hurry(self, timeout_ms: str) -> str:
        return f"ok {self.client.balance(timeout=int(timeout_ms) / 1000).reply.balance}"

    def say(self, text: str) -> str:
        return f"ok {self.client.echo(text=text).reply.text}"

    def again(self) -> str:
        return self.retry()

    def balance(self, account: str) -> str:
        return f"ok {self.client.balance(account=account).reply.balance}"

    def crash(self) -> str:
        return f"ok {self.client.crash().reply}"

    def stamp(self) -> str:
        return f"ok {self.client.stamp().reply.serial}"

    def start(self, prefix: str) -> str:
        numbers = itertools.count()

        def pay() -> None:
            while not self.stopped.is_set():
                account = f"{prefix}{next(numbers)}"
                answer = self.client.pay(account=account, amount=1)
                self.payments.append(f"{answer.index}/pay/ok/{account}/{answer.reply.balance}/{account}=1")
                self.stopped.wait(0.01)

        self.payers = [self.pool.submit(pay) for _ in range(8)]
        return "started"

    def paid(self) -> str:
        for payer in self.payers:
            if payer.done():
                payer.result()
        return str(len(self.payments))

    def stop(self) -> str:
        self.stopped.set()
        for payer in self.payers:
            payer.result()
        return " ".join(self.payments)

    def follow(self) -> str:
        def read() -> list[str]:
            lines: list[str] = []
            for part in self.client.feed(till.Position(0)):
                lines += [describe(write) for write in part.writes if write.index <= self.follow_until]
                if part.position.index >= self.follow_until:
                    break
            return lines

        self.follower = self.pool.submit(read)
        return "following"

    def followed(self, until: str) -> str:
        self.follow_until = int(until)
        return " ".join(self.follower.result())

    def feed(self, after: str, history: str, until: str, key: str) -> str:
        parts = self.client.feed(till.Position(int(after), history), until=int(until), keys=[key])
        return " ".join(describe(write) for part in parts for write in part.writes)

    def bench(self, items: str, workers: str, calls: str) -> str:
        lines = [till.EchoArgsLines(price=i, tags=["tag"]) for i in range(int(items))]
        numbers = itertools.count()

        def work(worker: int) -> None:
            while next(numbers) < int(calls):
                if lines:
                    assert len(self.client.echo(lines=lines).reply.lines) == len(lines)
                else:
                    self.client.pay(account=f"bench{worker}", amount=1)

        list(self.pool.map(work, range(int(workers))))
        return "done"

    def types(self) -> str:
        self._round_trips()
        self._refuses_misfits()
        self._survives_fork()
        self._forks_outside_handshakes()
        return "checked"

    def _round_trips(self) -> None:
        text = "\"\\\n\0\u2028é😀<"
        highest: dict[str, Any] = dict(flag=True, i8=127, i16=2**15 - 1, i32=2**31 - 1, i64=2**63 - 1)
        lowest: dict[str, Any] = dict(flag=False, i8=-128, i16=-2**15, i32=-2**31, i64=-2**63)
        for values in (highest, lowest):
            values.update(u8=255, u16=2**16 - 1, u32=2**32 - 1, u64=2**64 - 1, text=text)
            values.update(ratios=[0.1, 0, 1e300, math.inf, -math.inf], blobs=[b"", b"\0\xff"], pair=[2**53 + 1, 0])
            reply = dataclasses.asdict(self.client.echo(**values).reply)
            assert reply == {**values, "line": {"price": 0, "tags": []}, "lines": []}, reply
        line, lines = till.EchoArgsLine(price=0, tags=["a", ""]), [till.EchoArgsLines(price=3)]
        nested = self.client.echo(line=line, lines=lines, ratios=[math.nan], pair=[1]).reply
        assert (nested.line.tags, nested.lines[0].price, nested.pair) == (["a", ""], 3, [1, 0])
        assert math.isnan(nested.ratios[0])
        assert repr(self.client.echo(ratios=[-0.0, 0.0]).reply.ratios) == "[-0.0, 0.0]"
        odd = self.client.close_(from_=1, class_=2, a_b_2=3, a_b=4, proto=5, constructor=6, _2fa=7, timeout_=8, key=9)
        assert list(odd.raw["reply"].values()) == list(dataclasses.astuple(odd.reply)) == list(range(1, 10))
        try:
            self.client.pay(account="nobody", amount=-1)
        except till.Declined as declined:
            assert pickle.loads(pickle.dumps(declined)).answer.reply == till.PayReply(balance=0)

    def _refuses_misfits(self) -> None:
        misfits: list[dict[str, Any]] = [{"i64": bad} for bad in (math.nan, 1.5, 1.0, 2**63, "1", None, True)]
        misfits += [{"i8": 128}, {"u64": -1}, {"u64": 2**64}, {"text": "\ud800"}, {"text": 1}, {"flag": 1}]
        misfits += [{"pair": [1, 2, 3]}, {"pair": [1.5]}, {"blobs": ["text"]}, {"lines": [None]}, {"ratios": "1"}]
        for misfit in misfits:
            try:
                self.client.echo(**misfit)
            except ValueError as error:
                assert str(error).startswith(tuple(misfit)), error
            else:
                raise AssertionError(f"{misfit} was sent")

    def _survives_fork(self) -> None:
        """Both processes call at once, and each must get its own answers."""
        child = os.fork()
        right = all(self.client.echo(i64=child + i).reply.i64 == child + i for i in range(50))
        if not child:
            os._exit(not right)
        assert right and os.waitpid(child, 0)[1] == 0

    def _forks_outside_handshakes(self) -> None:
        """A thread that is in OpenSSL may hold one of its locks, which the child would never get."""
        began, inside, shake_hands = threading.Event(), list[None](), ssl.SSLObject.do_handshake

        def slowly(tls: ssl.SSLObject) -> None:
            inside.append(None)
            began.set()
            try:
                time.sleep(0.05)
                shake_hands(tls)
            finally:
                inside.pop()

        with mock.patch.object(ssl.SSLObject, "do_handshake", slowly):
            reader = self.pool.submit(lambda: next(self.client.feed()))
            began.wait()
            child = os.fork()
            if not child:
                os._exit(len(inside))
        assert reader.result() and os.waitpid(child, 0)[1] == 0


def look_up(host: Any, *rest: Any, real: Any = socket.getaddrinfo, **options: Any) -> Any:
    names = ["127.0.0.2", "127.0.0.1"] if host in ("till_1.test.", b"till_1.test.") else [host]
    return [entry for name in names for entry in real(name, *rest, **options)]


def obey(driver: Driver, command: str, *words: str) -> object:
    try:
        return getattr(driver, command)(*words)
    except (till.Declined, till.Failed) as error:
        return f"{type(error).__name__.lower()} {error.reason}"
    except (till.Refused, till.Unknown) as error:
        print(error, file=sys.stderr)
        return f"{type(error).__name__.lower()} {error.code}"
    except (ValueError, OSError) as error:
        print(error, file=sys.stderr)
        return "invalid"


if __name__ == "__main__":
    mock.patch("socket.getaddrinfo", look_up).start()
    sole = Driver()
    for request in sys.stdin:
        print(obey(sole, *request.split()), flush=True)
