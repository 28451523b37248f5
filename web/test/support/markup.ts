// Markup that would run a script, or request a resource, if a page inserted it as it is.

export const PIXEL_URL = "data:image/gif;base64,R0lGODlhAQABAAAAACH5BAEKAAEALAAAAAABAAEAAAICTAEAOw==";

const SCRIPT = "window.hasRun=1";

/** Each script sets `window.hasRun`, and each resource is at `siteUrl` or on the page's own server. */
export function listActiveMarkup(siteUrl: string): string[] {
  return [
    `<img src="${siteUrl}/a" onerror="${SCRIPT}">`,
    `<script>${SCRIPT}</script><script src="${siteUrl}/b"></script>`,
    `<svg onload="${SCRIPT}"><image href="${siteUrl}/c"/><a href="javascript:${SCRIPT}"><text>x</text></a></svg>`,
    `<a href="javascript:${SCRIPT}">a</a><a href=" jav&#9;ascript:${SCRIPT}">b</a><a href="data:text/html,x">c</a>`,
    `[a](javascript:${SCRIPT}) <javascript:${SCRIPT}> ![b](javascript:${SCRIPT}) ![c"onerror="${SCRIPT}](x)`,
    `javascript:${SCRIPT}`,
    `<a href="${siteUrl}/d" ping="${siteUrl}/e" onclick="${SCRIPT}">a</a><a data-destination="javascript:${SCRIPT}">b</a>`,
    `<iframe src="${siteUrl}/f"></iframe><iframe srcdoc="<script>parent.hasRun=1</script>"></iframe>`,
    `<object data="${siteUrl}/g"></object><embed src="${siteUrl}/h"><video src="${siteUrl}/i" poster="${siteUrl}/j"></video>`,
    `<link rel="stylesheet" href="${siteUrl}/k"><link rel="preconnect" href="${siteUrl}"><link rel="prefetch" href="l">`,
    `<style>@import "${siteUrl}/m"; p { background: url(${siteUrl}/n) }</style><p style="background: url(${siteUrl}/o)">a`,
    `<table background="${siteUrl}/p"><tr><td background="q">a</table><body background="r" onload="${SCRIPT}">`,
    `<picture><source srcset="${siteUrl}/s"><img srcset="${siteUrl}/t" src="u"></picture><image src="v">`,
    `<meta http-equiv="refresh" content="0;url=${siteUrl}/w"><base href="${siteUrl}/">`,
    `<form action="${siteUrl}/x"><input type="image" src="y" name="attributes"><input autofocus onfocus="${SCRIPT}"><button>a`,
    `<form><img id="attributes"><img name="firstChild"></form><p id="guide-text" src="z">a</p>`,
    `<details open ontoggle="${SCRIPT}"><summary>a</summary></details><template><img src="aa"></template>`,
    `<noscript><p title="</noscript><img src=ab onerror=${SCRIPT}>"></noscript>`,
    `<math><mtext><table><mglyph><style><!--</style><img title="--&gt;&lt;img src=ac onerror=${SCRIPT}&gt;">`,
    `![a](${siteUrl}/ad) ![b](ae.png) ![c](data:image/svg+xml,%3Csvg/%3E) ${siteUrl}/af`,
    `<ol><li data-marker='1."; background: url(ag)'>a</ol>`,
  ];
}
