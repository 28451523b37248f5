declare module "markdown-it-footnote" {
  export default function addFootnotes(parser: import("markdown-it").MarkdownIt): void;
}
