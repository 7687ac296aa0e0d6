"""A distant, unreliable network between a client and one port, as a TCP proxy on loopback."""

import asyncio
import contextlib
import itertools
import threading
import time


class Link(contextlib.AbstractContextManager):
    """Delays each round trip by `round_trip_s`, also that of TCP's own handshake."""

    def __init__(self, port: int, round_trip_s: float = 0):
        self._target, self._delay_s = port, round_trip_s / 2
        self._transports: set[asyncio.BaseTransport] = set()
        self._between_cuts = self._next_cut = None
        self._was_asked = False
        self.is_down = False
        """While this is set, every new connection is dropped."""
        self.received_bytes = self.cuts = self.connections = self.dropped = 0
        self.round_trips = 0
        """How often the server has answered after the client had sent, with TCP's handshakes."""
        self._loop = asyncio.new_event_loop()
        self._server = self._loop.run_until_complete(
            asyncio.start_server(self._serve, "127.0.0.1", 0, backlog=1024)
        )
        self.url = f"https://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def cut(self):
        """Resets all open connections."""
        self._loop.call_soon_threadsafe(self._cut)

    def cut_every(self, *counts_bytes: int):
        """Cuts each time that the server has sent the next of these amounts, taken in turn."""
        self._between_cuts = itertools.cycle(counts_bytes)
        self._next_cut = self.received_bytes + next(self._between_cuts)

    def _cut(self):
        self.cuts += 1
        for transport in list(self._transports):
            transport.abort()

    async def _serve(self, from_client, to_client):
        transports = {to_client.transport}
        try:
            if self.is_down:
                self.dropped += 1
                return
            self.connections, self.round_trips = self.connections + 1, self.round_trips + 1
            await asyncio.sleep(2 * self._delay_s)
            from_server, to_server = await asyncio.open_connection("127.0.0.1", self._target)
            transports.add(to_server.transport)
            self._transports |= transports
            ways = [self._carry(from_client, to_server, False), self._carry(from_server, to_client)]
            await asyncio.gather(*ways, return_exceptions=True)
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            self._transports -= transports
            for transport in transports:
                transport.abort()

    async def _carry(self, reader, writer, is_answer=True):
        in_flight = asyncio.Queue()

        async def receive():
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    in_flight.put_nowait((time.monotonic() + self._delay_s, data))
            in_flight.put_nowait((0, b""))

        receiving = asyncio.ensure_future(receive())
        with contextlib.closing(writer):
            while (arrival := await in_flight.get())[1] and not writer.is_closing():
                await asyncio.sleep(arrival[0] - time.monotonic())
                self._deliver(arrival[1], writer, is_answer)
        receiving.cancel()

    def _deliver(self, data: bytes, writer, is_answer: bool):
        self.round_trips += is_answer and self._was_asked
        self._was_asked = not is_answer
        if is_answer and self._next_cut:
            data = data[: self._next_cut - self.received_bytes]
        writer.write(data)
        self.received_bytes += len(data) * is_answer
        if self._next_cut and self.received_bytes >= self._next_cut:
            self._next_cut += next(self._between_cuts)
            self._cut()

    async def _close(self):
        self._server.close()
        self._cut()
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)

    def __exit__(self, *_):
        asyncio.run_coroutine_threadsafe(self._close(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()
