// Seeded HTML with the tags, attributes and styles of Word, Google Docs, LibreOffice and drug labels. Each word with
// digits occurs once, and its first letter is its role: `p` starts a paragraph or an item, `c` starts a line of a cell,
// `h` heads a column of spaces, `d` is a dose in such a column, and `w` is any other.

import { createItemPicker } from "./random.js";

const FILLERS = ["", "", "", " daily", " after a meal", " for children over six years of age"];
const PROSE = " Take the tablets with a glass of water, and do not lie down for half an hour afterwards.";
const FONTS = ['"Calibri",sans-serif', '"Times New Roman",serif', "Arial,sans-serif", '"Courier New",monospace'];
const COLORS = ["red", "#C00000", "#00B050", "#2F5496", "#7F7F7F", "windowtext", "black"];
const SHADES = ["#F2F2F2", "#E2EFDA", "#FCE4D6", "yellow", "white", "transparent"];
const BORDERS = ["solid windowtext 1.0pt", "1px solid #000000", "double 2.25pt", "1.5pt dashed red", "none"];
/** Each would be requested if the page applied it. */
const RESOURCE_STYLES = ["background:url(shade.png)", "list-style-image:url(dot.png)", "cursor:url(a.cur),auto"];

export function generateHtml(seed: number): string {
  const pickItem = createItemPicker(`html/${seed}`);
  const isChosen = (oneIn: number): boolean => pickItem([...Array(oneIn).keys()]) === 0;
  const repeat = (counts: number[], create: (index: number) => string): string[] =>
    Array.from({ length: pickItem(counts) }, (_, index) => create(index));
  const source = pickItem(["word", "google", "libreoffice", "label"]);
  const rules: string[] = [];
  let wordCount = 100;
  const createWord = (role: string): string => `${role}${wordCount++}`;
  /** Google Docs declares all styles in classes. */
  const formatStyle = (...declarations: (string | false)[]): string => {
    const text = declarations.filter(Boolean).join(";");
    if (!text) return "";
    return source === "google" ? ` class="c${rules.push(`.c${rules.length + 1}{${text}}`)}"` : ` style='${text}'`;
  };

  const createRun = (role: string): string => {
    const word = createWord(role);
    if (!isChosen(3)) return word;
    return pickItem([
      () => `<span${formatStyle(`color:${pickItem(COLORS)}`)}>${word}</span>`,
      () => `<span${formatStyle(`background:${pickItem(SHADES)}`)}>${word}</span>`,
      () => `<span${formatStyle(`font-size:${pickItem(["9.0pt", "14pt", "85%", "large"])}`)}>${word}</span>`,
      () =>
        `<span${formatStyle(pickItem(["font-weight:700", "font-style:italic", "border:1px solid"]))}>${word}</span>`,
      () => `<span${formatStyle(`text-decoration:${pickItem(["underline", "line-through"])}`)}>${word}</span>`,
      () => `<font size="${pickItem(["1", "2", "+1"])}" color="${pickItem(["#ff0000", "#000080"])}">${word}</font>`,
      () => `<a ${pickItem(["name=_Hlk1", "href=other"])}><span${formatStyle("color:red")}>${word}</span></a>`,
      () => pickItem(["<b>@</b>", "<i>@</i>", "<u>@</u>", "<strike>@</strike>", "<big>@</big>"]).replace("@", word),
    ])();
  };

  const createHiddenContent = (tag: string): string =>
    pickItem([
      () => `<${tag} hidden>${createWord("w")}</${tag}>`,
      () => `<${tag}${formatStyle(pickItem(["display:none", "visibility:hidden"]))}>${createWord("w")}</${tag}>`,
      () => '<svg aria-hidden="true" width="9" height="9"><path d="M0 0l9 9" stroke="red"/></svg>',
    ])();

  const createParagraph = (): string => {
    const style = formatStyle(
      isChosen(2) && `${pickItem(["margin-left", "padding-left"])}:${pickItem([".25in", "36pt", "1.0in", "2em"])}`,
      isChosen(4) && `text-indent:${pickItem([".5in", "18pt"])}`,
      isChosen(6) && `border-${pickItem(["top", "bottom"])}:${pickItem(BORDERS)}`,
      isChosen(6) && `background:${pickItem(SHADES)}`,
      isChosen(20) && pickItem(RESOURCE_STYLES),
    );
    const tag = pickItem(["p", "p", "p", "p", "div", "blockquote", "h2", "h3", "h4"]);
    const start = `${createRun("p")}${pickItem([...FILLERS, PROSE])} ${isChosen(8) ? createHiddenContent("span") : ""}`;
    return `<${tag}${style}>${start} ${createRun("w")}</${tag}>`;
  };

  const createList = (depth = 0): string => {
    const tag = pickItem(["ul", "ol"]);
    const style = formatStyle(pickItem(["", "margin-top:0in", "margin:0", "padding-inline-start:48px"]));
    const items = repeat([1, 2, 3], () => {
      const item = `<li${formatStyle(isChosen(5) && "margin-left:36pt")}>${createRun("p")}${pickItem(FILLERS)}`;
      const sublist = depth < 2 && isChosen(3) ? createList(depth + 1) : "";
      return isChosen(2) ? `${item}</li>${sublist}` : `${item}${sublist}</li>`;
    });
    return `<${tag}${style}>${items.join("")}</${tag}>`;
  };

  const createCellContent = (lineCounts: number[]): string => {
    const hasParagraphs = source !== "label" || isChosen(3);
    const lines = repeat(lineCounts, () => {
      if (isChosen(8))
        return source === "google" ? `<p${formatStyle("height:11pt")}><span></span></p>` : "<p>&nbsp;</p>";
      const line = `${createRun("c")}${pickItem(FILLERS)}${isChosen(40) ? ` ${createHiddenContent("span")}` : ""}`;
      return hasParagraphs ? `<p${formatStyle(isChosen(12) && "margin-top:18pt")}>${line}</p>` : `${line}<br>`;
    });
    return lines.join("");
  };

  const createTable = (): string => {
    const columnCount = pickItem([2, 2, 3, 4]);
    const widths = pickItem([[""], [""], ["150", "301"], ["25%", "40%"]]);
    const hasBorders = isChosen(2);
    const alignments = pickItem([["top"], ["bottom"], [""], ["top", "middle", "bottom", ""]]);
    const rowCount = pickItem([2, 3]);
    let spannedRowIndex = -1;
    const rows = repeat([rowCount], (rowIndex) => {
      const lineCounts = pickItem([[1], [1, 2, 3], [2, 3, 4]]);
      const cells = repeat([columnCount], (columnIndex) => {
        if (columnIndex === 0 && rowIndex === spannedRowIndex) return "";
        const spansRows = columnIndex === 0 && rowIndex + 1 < rowCount && isChosen(6);
        if (spansRows) spannedRowIndex = rowIndex + 1;
        const [alignment, width] = [pickItem(alignments), rowIndex === 0 ? pickItem(widths) : ""];
        const attributes = [
          spansRows ? " rowspan=2" : "",
          width && ` width="${width}"`,
          alignment && source !== "google" ? ` valign=${alignment}` : "",
          isChosen(10) ? ` bgcolor="${pickItem(SHADES.slice(0, 3))}"` : "",
          formatStyle(
            !!alignment && source === "google" && `vertical-align:${alignment}`,
            hasBorders && `border${pickItem(["", "-bottom", "-top"])}:${pickItem(BORDERS)}`,
            source === "word" && "padding:0in 5.4pt",
          ),
        ];
        return `<td${attributes.join("")}>${createCellContent(lineCounts)}</td>`;
      });
      return `<tr${formatStyle(isChosen(8) && `background:${pickItem(SHADES)}`)}>${cells.join("")}</tr>`;
    });
    const columns = isChosen(8) ? `<colgroup><col><col${formatStyle("visibility:collapse")}></colgroup>` : "";
    const attributes = pickItem(["", ' width="100%"', " cellspacing=0 cellpadding=4", " border=1"]);
    // The seed selects the layout, so that the other choices of a regression seed stay the same.
    const layout = seed % 5 === 4 && `table-layout:fixed;width:${50 * columnCount}px;overflow-wrap:break-word`;
    const style = formatStyle(isChosen(2) && "border-collapse:collapse", layout);
    return `<table${attributes}${style}>${columns}${rows.join("")}</table>`;
  };

  const createSpacedRows = (): string => {
    const createLine = (tags: string[], text: string): string => {
      const tag = pickItem(tags);
      const style = formatStyle(
        isChosen(3) && `font-family:${pickItem(FONTS)}`,
        isChosen(4) && `font-size:${pickItem(["9pt", "16pt"])}`,
        isChosen(4) && pickItem(["margin-left:1in", "text-indent:.5in", "text-align:center", "letter-spacing:1pt"]),
      );
      return `<${tag}${style}>${text}</${tag}>`;
    };
    const createGap = (lengths: number[]): string => "&nbsp;".repeat(pickItem(lengths));
    const heading = repeat([3], () => createWord("h")).join(createGap([5, 7]));
    const rows = repeat([1, 2], () =>
      createLine(["p"], `${createWord("w")}${createGap([3, 11, 15, 22])}${createWord("d")}`),
    );
    return createLine(["p", "h2", "h3"], heading) + rows.join("");
  };

  const createHiddenBlock = (): string => `<p>${createWord("w")}</p><div>${createHiddenContent("div")}</div>`;
  const creators = [createParagraph, createParagraph, createParagraph, createList, createTable, createTable];
  const blocks = repeat([3, 4, 5], () => pickItem([...creators, createHiddenBlock])());
  // Google Docs saves a tab as a run of spaces, which the page does not take for a position.
  if (source !== "google" && isChosen(4)) blocks.push(createSpacedRows());
  const sheet = {
    word: `p,li{margin-top:0in;margin-bottom:${pickItem(["0in", "8.0pt"])};line-height:107%;font-size:11.0pt;font-family:${pickItem(FONTS)}}`,
    google: `p{margin:0;color:#000000;font-size:11pt;line-height:1.15;font-family:${pickItem(FONTS)}}td{padding:5pt}`,
    libreoffice: "p{line-height:115%;margin-bottom:0.1in;background:transparent}td p{margin:0}",
    label: `body{font:13px/1.4 ${pickItem(FONTS)}}`,
  }[source];
  return `<!doctype html><style>${sheet}${rules.join("")}</style><body>${blocks.join("\n")}</body>`;
}
