"""Gives one child process a wrong wall clock. The machine's clock and the binary are unchanged. x86-64 only."""

import struct
from pathlib import Path

SHT_DYNSYM = 11
# Calls clock_gettime(2). For CLOCK_REALTIME, it then adds the seconds and nanoseconds at offset 64.
SHIFTED_CLOCK_CODE = bytes.fromhex(
    "b8e40000000f05"  # mov eax, 228; syscall
    "85ff752c"  # test edi, edi; jnz return
    "488b0d2e000000"  # mov rcx, [seconds]
    "48010e"  # add [rsi], rcx
    "488b0d2c000000"  # mov rcx, [nanoseconds]
    "48034e08"  # add rcx, [rsi + 8]
    "4881f900ca9a3b7c0a"  # cmp rcx, 1000000000; jl store
    "4881e900ca9a3b48ff06"  # sub rcx, 1000000000; inc qword [rsi]
    "48894e08"  # store: mov [rsi + 8], rcx
).ljust(64, b"\xc3")  # return: ret


def set_clock_offset(process_id: int, offset: float) -> None:
    """Shifts CLOCK_REALTIME of a stopped process by offset seconds, through its private copy of the vDSO."""
    mapping = next(line for line in Path(f"/proc/{process_id}/maps").read_text().splitlines() if "[vdso]" in line)
    start, end = (int(bound, 16) for bound in mapping.split()[0].split("-"))
    with open(f"/proc/{process_id}/mem", "r+b", buffering=0) as memory:
        memory.seek(start)
        entry = start + find_symbol(memory.read(end - start), b"__vdso_clock_gettime")
        code_address = end - 128
        memory.seek(code_address)
        memory.write(SHIFTED_CLOCK_CODE + struct.pack("<qq", *divmod(int(offset * 1e9), 10**9)))
        memory.seek(entry)
        memory.write(b"\xe9" + struct.pack("<i", code_address - entry - 5))


def find_symbol(image: bytes, name: bytes) -> int:
    """Returns the offset of a dynamic symbol in an ELF image."""
    (section_offset,), (section_count,) = struct.unpack_from("<Q", image, 40), struct.unpack_from("<H", image, 60)
    sections = [struct.unpack_from("<IIQQQQIIQQ", image, section_offset + 64 * index) for index in range(section_count)]
    _, _, _, _, table_offset, table_size, name_section, *_ = next(section for section in sections if section[1] == SHT_DYNSYM)
    symbols = struct.iter_unpack("<IBBHQQ", image[table_offset : table_offset + table_size])
    return next(int(symbol[4]) for symbol in symbols if image.startswith(name + b"\0", sections[name_section][4] + symbol[0]))
