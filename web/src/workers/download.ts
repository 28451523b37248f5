// Downloads of the page's code and prefetches. Each has a limit on its size and on its duration.

/** A server sends its replies in order, so on a slow link a reply may wait this long behind the others. */
export const DOWNLOAD_IDLE_TIMEOUT_MS = 30_000;
const DOWNLOAD_TIMEOUT_MS = 120_000;
/** Many times the size of the page's largest file. */
export const MAX_CODE_BYTES = 8 << 20;

export interface Download {
  response: Response;
  /** Throws if the body exceeds the limit or a timeout. A body that is not read is cancelled at the idle timeout. */
  readBody(handleChunk: (chunk: Uint8Array) => void): Promise<void>;
}

/** Resolves once the reply's headers have arrived. */
export async function startDownload(url: string, maxBytes: number, options?: RequestInit): Promise<Download> {
  const [controller, deadlineMs] = [new AbortController(), performance.now() + DOWNLOAD_TIMEOUT_MS];
  const startTimer = (): ReturnType<typeof setTimeout> =>
    setTimeout(() => controller.abort(), Math.min(DOWNLOAD_IDLE_TIMEOUT_MS, deadlineMs - performance.now()));
  let timer = startTimer();
  const response = await fetch(url, { ...options, signal: controller.signal });
  const readBody: Download["readBody"] = async (handleChunk) => {
    const reader = response.body?.getReader();
    let byteCount = 0;
    for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
      byteCount += chunk.value.length;
      if (byteCount > maxBytes) {
        controller.abort();
        throw new RangeError(`${url} has more than ${maxBytes} bytes`);
      }
      clearTimeout(timer);
      timer = startTimer();
      handleChunk(chunk.value);
    }
    clearTimeout(timer);
  };
  return { response, readBody };
}

export async function collectBody({ readBody }: Download): Promise<Uint8Array<ArrayBuffer>> {
  const chunks: Uint8Array[] = [];
  await readBody((chunk) => chunks.push(chunk));
  const body = new Uint8Array(chunks.reduce((sum, { length }) => sum + length, 0));
  let offset = 0;
  for (const chunk of chunks) {
    body.set(chunk, offset);
    offset += chunk.length;
  }
  return body;
}

export async function downloadCode(url: string): Promise<Uint8Array<ArrayBuffer>> {
  const download = await startDownload(url, MAX_CODE_BYTES);
  if (!download.response.ok) throw new Error(`${url} has HTTP status ${download.response.status}`);
  return collectBody(download);
}
