// The public types of the renderer.

export interface RenderableRecord {
  value: Uint8Array;
  /** Without it, a JSON object or array is `json`, and other UTF-8 is `text`. */
  format?: "text" | "markdown" | "html" | "json" | undefined;
  /** A BCP 47 tag, which sets the direction. Without it, each block has the direction of its first letter. */
  language?: string | undefined;
  /** A first heading that repeats the title is left out. */
  title?: string | undefined;
}

export interface RenderOptions {
  /** Called when the reader activates an `https`, `http`, `mailto`, `tel`, `sms` or `geo` link. Following it is not private. */
  onExternalLink?: (url: URL) => void;
  /** Called when the reader activates a relative link, which names the key of another record. */
  onKeyLink?: (key: string) => void;
  /** The level of the record's highest headings. The default is 2. */
  headingLevel?: number;
  /** Replaces the renderer's English text. */
  messages?: Partial<RendererMessages>;
}

export interface RendererMessages {
  /** `{position}` stands for the number of the table. */
  tableLabel: string;
  fieldTrue: string;
  fieldFalse: string;
  taskDone: string;
  taskOpen: string;
  imageLabel: string;
  omittedContent: string;
  scrollNotice: string;
  styleNotice: string;
  drawingError: string;
  alertNote: string;
  alertTip: string;
  alertImportant: string;
  alertWarning: string;
  alertCaution: string;
}
