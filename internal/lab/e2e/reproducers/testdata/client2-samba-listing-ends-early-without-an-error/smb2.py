"""Just enough of SMB 2.1 to keep files open, which smbclient cannot. It logs in to 127.0.0.1 with the password "secret"."""

import hmac
import socket
import struct
import time

NT_HASH = bytes.fromhex("878d8014606cda29677a44efa1353fc7")
PENDING, MORE, NO_MORE_FILES = 0x103, 0xC0000016, 0x80000006
READ, WRITE = 0x120089, 0x12019F
OPEN, CREATE, OPEN_IF, OVERWRITE_IF = 1, 2, 3, 5


class Refused(Exception):
    def __init__(self, status: int) -> None:
        super().__init__(f"{status:#x}")
        self.status = status


def wide(text: str) -> bytes:
    return text.encode("utf-16le")


class Share:
    def __init__(self, user: str = "root") -> None:
        self.socket = socket.create_connection(("127.0.0.1", 445))
        self.stream = self.socket.makefile("rb")
        self.number = self.session = self.tree = 0
        self.call(0, struct.pack("<HHHHI16sQH", 36, 1, 1, 0, 0, b"g" * 16, 0, 0x210))
        flags = 0x00880205
        challenge = self.log_in(b"NTLMSSP\0" + struct.pack("<II", 1, flags) + bytes(16))
        challenge = challenge[challenge.index(b"NTLMSSP"):]
        size, _, at = struct.unpack_from("<HHI", challenge, 40)
        blob = b"\1\1" + bytes(6) + struct.pack("<Q", int((time.time() + 11644473600) * 1e7)) + b"c" * 8 + bytes(4) + challenge[at:at + size] + bytes(4)
        key = hmac.digest(NT_HASH, wide(user.upper()), "md5")
        fields, data = b"", b""
        for part in bytes(24), hmac.digest(key, challenge[24:32] + blob, "md5") + blob, b"", wide(user), b"", b"":
            fields += struct.pack("<HHI", len(part), len(part), 64 + len(data))
            data += part
        self.log_in(b"NTLMSSP\0" + struct.pack("<I", 3) + fields + struct.pack("<I", flags) + data)
        path = wide(r"\\127.0.0.1\shows")
        self.call(3, struct.pack("<HHHH", 9, 0, 72, len(path)) + path)

    def log_in(self, token: bytes) -> bytes:
        return self.call(1, struct.pack("<HBBIIHHQ", 25, 0, 1, 0, 0, 88, len(token), 0) + token)

    def call(self, command: int, body: bytes) -> bytes:
        message = struct.pack("<4sHHIHHIIQIIQ16x", b"\xfeSMB", 64, 1, 0, command, 8, 0, 0, self.number, 0, self.tree, self.session) + body
        self.number += 1
        self.socket.sendall(struct.pack(">I", len(message)) + message)
        status = PENDING
        while status == PENDING:
            answer = self.stream.read(struct.unpack(">I", self.stream.read(4))[0])
            status = struct.unpack_from("<I", answer, 8)[0]
        if status not in (0, MORE):
            raise Refused(status)
        if command == 1:
            self.session = struct.unpack_from("<Q", answer, 40)[0]
        if command == 3:
            self.tree = struct.unpack_from("<I", answer, 36)[0]
        return answer

    def open(self, path: str, access: int = READ, how: int = OPEN) -> bytes:
        name = wide(path.replace("/", "\\"))
        return self.call(5, struct.pack("<HBBIQQIIIIIHHII", 57, 0, 0, 2, 0, 0, access, 0, 7, how, 0, 120, len(name), 0, 0) + name + b"\0")[128:144]

    def close(self, file: bytes) -> None:
        self.call(6, struct.pack("<HHI", 24, 0, 0) + file)

    def read(self, file: bytes, offset: int = 0) -> bytes:
        return self.call(8, struct.pack("<HBBIQ16sIIIHHB", 49, 0, 0, 65536, offset, file, 0, 0, 0, 0, 0, 0))[80:]

    def write(self, file: bytes, data: bytes, offset: int = 0) -> None:
        self.call(9, struct.pack("<HHIQ16sIIHHI", 49, 112, len(data), offset, file, 0, 0, 0, 0, 0) + data)

    def control(self, file: bytes, code: int, data: bytes = b"") -> bytes:
        answer = self.call(11, struct.pack("<HHI16sIIIIIIII", 57, 0, code, file, 120, len(data), 0, 0, 0, 4096, 1, 0) + (data or b"\0"))
        at, size = struct.unpack_from("<II", answer, 96)
        return answer[at:at + size]

    def copy(self, source: bytes, target: bytes, size: int) -> int:
        """Copy on the server, as Explorer and Finder do within a share, and return the count that it answers."""
        key = self.control(source, 0x140078)[:24]
        return int(struct.unpack("<III", self.control(target, 0x1480F2, key + struct.pack("<IIQQII", 1, 0, 0, 0, size, 0)))[2])

    def set_info(self, file: bytes, kind: int, data: bytes) -> None:
        self.call(17, struct.pack("<HBBIHHI16s", 33, 1, kind, len(data), 96, 0, 0, file) + data)

    def next_names(self, directory: bytes) -> list[str]:
        """Return the next 64 KiB of a listing, and nothing at its end."""
        try:
            data = self.call(14, struct.pack("<HBBI16sHHI", 33, 37, 0, 0, directory, 96, 2, 65536) + wide("*"))[72:]
        except Refused as error:
            if error.status == NO_MORE_FILES:
                return []
            raise
        names = []
        while True:
            step, size = struct.unpack_from("<I56xI", data)
            names.append(data[104:104 + size].decode("utf-16le"))
            if not step:
                return names
            data = data[step:]
