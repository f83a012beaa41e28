"""An operator's commands, run beside the clients."""
import asyncio
import contextlib

from cluster import BINARY

TRIES = 5  # The documents say of each command that it may be run again


class Command:
    """One run of `ledgerline`, whose output is gathered as it comes."""

    @classmethod
    async def start(cls, *words):
        self = cls()
        self.process = await asyncio.create_subprocess_exec(BINARY, *map(str, words), stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT)
        self.said, self.reader = "", asyncio.create_task(self.read())
        return self

    async def read(self):
        while text := await self.process.stdout.read(4096):
            self.said += text.decode(errors="replace")
        await self.process.wait()

    def has_ended(self):
        return self.reader.done()

    async def end(self, seconds=0):
        """Kills it unless it ends in time. Gives whether it succeeded."""
        await asyncio.wait([self.reader], timeout=seconds)
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        await self.reader
        return self.process.returncode == 0


async def insist(c, words, get_ready=None):
    """Runs `words()` until it succeeds, and records each failure. Gives whether it did. `get_ready(c)` is awaited before each try."""
    for _ in range(TRIES):
        if get_ready:
            await get_ready(c)
        command = await Command.start(*words())
        if await command.end(130):
            return True
        c.worker.note("command-failed", verb=words()[0], text=command.said[-400:])
        await asyncio.sleep(3)
    return False
