// Checks the HTTP/2 frames of an untrusted server before `node:http2` reads them.
//
// Some versions of its C library abort the process on a frame of the wrong length, and it keeps the content of
// extension frames without a limit.

const HEADER_BYTES = 9;
/** The default of `SETTINGS_MAX_FRAME_SIZE`, which the client does not raise. */
const MAX_PAYLOAD_BYTES = 16_384;
/** Each frame is charged this much besides its length, so that the allowance also bounds the CPU time. */
const FRAME_COST_BYTES = 64;
const [DATA, HEADERS, RST_STREAM, SETTINGS, PUSH_PROMISE, PING, GOAWAY, WINDOW_UPDATE, CONTINUATION] = [
  0, 1, 3, 4, 5, 6, 7, 8, 9,
];
const [ACK_FLAG, PADDED_FLAG, PRIORITY_FLAG] = [0x01, 0x08, 0x20];

export class FrameFilter {
  /** The server may send this many more bytes. */
  allowanceBytes = 0;
  #partialFrame: Buffer = Buffer.alloc(0);

  /** Returns the frames that `chunk` completes, without those that a client may ignore. Throws on a violation. */
  filterChunk(chunk: Buffer): Buffer[] {
    let bytes = this.#partialFrame.length > 0 ? Buffer.concat([this.#partialFrame, chunk]) : chunk;
    const frames: Buffer[] = [];
    while (bytes.length >= HEADER_BYTES) {
      const payloadBytes = bytes.readUIntBE(0, 3);
      if (payloadBytes > MAX_PAYLOAD_BYTES) throw new Error(`a frame has ${payloadBytes} bytes of payload`);
      if (bytes.length < HEADER_BYTES + payloadBytes) break;
      const frame = bytes.subarray(0, HEADER_BYTES + payloadBytes);
      bytes = bytes.subarray(frame.length);
      this.allowanceBytes -= FRAME_COST_BYTES + frame.length;
      if (this.allowanceBytes < 0) throw new Error("the server has sent more than the requests allow");
      const isValid = validateFrame(frame.readUInt8(3), frame.readUInt8(4), frame.subarray(HEADER_BYTES));
      if (isValid === false) throw new Error(`a frame of type ${frame[3]} is malformed`);
      if (isValid) frames.push(frame);
    }
    this.#partialFrame = bytes;
    return frames;
  }
}

/** Returns whether the length suits the frame (RFC 9113, section 6), or `undefined` for a type that is ignored. */
function validateFrame(type: number, flags: number, payload: Buffer): boolean | undefined {
  const paddingBytes = flags & PADDED_FLAG ? 1 + (payload[0] ?? 0) : 0;
  switch (type) {
    case DATA:
      return payload.length >= paddingBytes;
    case HEADERS:
      return payload.length >= paddingBytes + (flags & PRIORITY_FLAG ? 5 : 0);
    case RST_STREAM:
    case WINDOW_UPDATE:
      return payload.length === 4;
    case SETTINGS:
      return flags & ACK_FLAG ? payload.length === 0 : payload.length % 6 === 0;
    case PUSH_PROMISE:
      return false;
    case PING:
      return payload.length === 8;
    case GOAWAY:
      return payload.length >= 8;
    case CONTINUATION:
      return true;
    default:
      return undefined;
  }
}
