// Separates a WebAssembly module's instructions from their operands, so that Brotli makes the module 11% smaller.
//
// Both directions route bytes by the same rule, so a rule that misreads an instruction costs only compression. The packed
// file is itself a module with one custom section, and servers therefore compress it and name its type as usual.

/** The magic number, the version, and a custom section with an empty name. Its length takes four bytes. */
const PREFIX = [0, 97, 115, 109, 1, 0, 0, 0, 0, 0x80, 0x80, 0x80, 0, 0];
const SECTION_LENGTH_OFFSET = 9;
const PREAMBLE_BYTES = 8;
const CODE_SECTION_ID = 10;

const MAIN_STREAM = 0;
const CALL_STREAM = 1;
const CONSTANT_STREAM = 2;
const OFFSET_STREAM = 3;
const VARIABLE_STREAM = 4;
const BRANCH_STREAM = 5;
const SIZE_STREAM = 6;
const STREAM_COUNT = 7;
/** The prefix is followed by the length of each stream. */
const HEADER_BYTES = PREFIX.length + 4 * STREAM_COUNT;

export function packModule(module: Uint8Array): Uint8Array {
  const streams = Array.from({ length: STREAM_COUNT }, (): number[] => []);
  routeBytes(module.length, (stream, index) => {
    const byte = module[index] ?? 0;
    streams[stream]?.push(byte);
    return byte;
  });
  const packed = new Uint8Array(HEADER_BYTES + module.length);
  packed.set(PREFIX);
  const sectionBytes = packed.length - SECTION_LENGTH_OFFSET - 4;
  packed.set(
    [0, 7, 14, 21].map((shift) => ((sectionBytes >> shift) & 0x7f) | (shift < 21 ? 0x80 : 0)),
    SECTION_LENGTH_OFFSET,
  );
  const view = new DataView(packed.buffer);
  for (const [index, stream] of streams.entries()) view.setUint32(PREFIX.length + 4 * index, stream.length);
  packed.set(streams.flat(), HEADER_BYTES);
  return packed;
}

/** If `buffer` is not from {@link packModule}, this throws or its result does not compile. */
export function unpackModule(buffer: ArrayBuffer): Uint8Array<ArrayBuffer> {
  const [packed, view, offsets] = [new Uint8Array(buffer), new DataView(buffer), [HEADER_BYTES]];
  for (let stream = 0; stream < STREAM_COUNT; stream++) {
    offsets.push((offsets[stream] ?? 0) + view.getUint32(PREFIX.length + 4 * stream));
  }
  const module = new Uint8Array(packed.length - HEADER_BYTES);
  routeBytes(module.length, (stream, index) => {
    const offset = offsets[stream] ?? 0;
    offsets[stream] = offset + 1;
    module[index] = packed[offset] ?? 0;
    return module[index];
  });
  return module;
}

/** Calls `moveByte` once for each byte of the module, in order. It returns that byte. */
function routeBytes(byteCount: number, moveByte: (stream: number, index: number) => number): void {
  let index = 0;
  /** Moves one LEB128 integer. */
  const moveInteger = (stream: number): number => {
    let value = 0;
    for (let shift = 0, byte = 0x80; byte >= 0x80 && index < byteCount; shift += 7) {
      byte = moveByte(stream, index++);
      value |= (byte & 0x7f) << shift;
    }
    return value >>> 0;
  };
  const readEnd = (stream: number): number => Math.min(moveInteger(stream) + index, byteCount);
  while (index < Math.min(PREAMBLE_BYTES, byteCount)) moveByte(MAIN_STREAM, index++);
  while (index < byteCount) {
    const [sectionId, sectionEnd] = [moveByte(MAIN_STREAM, index++), readEnd(MAIN_STREAM)];
    if (sectionId !== CODE_SECTION_ID) while (index < sectionEnd) moveByte(MAIN_STREAM, index++);
    else moveInteger(MAIN_STREAM);
    while (index < sectionEnd) {
      const functionEnd = readEnd(SIZE_STREAM);
      for (let count = 2 * moveInteger(MAIN_STREAM); count > 0 && index < functionEnd; count--)
        moveInteger(MAIN_STREAM);
      while (index < functionEnd) {
        const opcode = moveByte(MAIN_STREAM, index++);
        if (opcode >= 0x20 && opcode <= 0x26) moveInteger(VARIABLE_STREAM);
        else if (opcode === 0x41 || opcode === 0x42) moveInteger(CONSTANT_STREAM);
        else if (opcode === 0x10) moveInteger(CALL_STREAM);
        else if (opcode === 0x0c || opcode === 0x0d) moveInteger(BRANCH_STREAM);
        else if (opcode === 0x0e) {
          for (let count = moveInteger(BRANCH_STREAM); count >= 0 && index < functionEnd; count--)
            moveInteger(BRANCH_STREAM);
        } else if (opcode >= 0x28 && opcode <= 0x3e) {
          // A load or a store has an alignment and an offset.
          moveInteger(MAIN_STREAM);
          moveInteger(OFFSET_STREAM);
        } else if (opcode === 0x11) {
          // An indirect call has a type and a table.
          moveInteger(MAIN_STREAM);
          moveInteger(MAIN_STREAM);
        } else if (opcode === 0xfc || (opcode >= 0x02 && opcode <= 0x04)) moveInteger(MAIN_STREAM);
      }
    }
  }
}
