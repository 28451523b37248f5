// The closed allow-list of fonts that draw the stored characters. Any other font may have a private encoding, as
// "Kruti Dev 010", "VNI-Times", "Arial Armenian" and "Marlett" do, so a known beginning of a name is not enough.

const FAMILY_NAMES = new Set(
  [
    // CSS keywords, generic families, and the aliases of system fonts.
    "initial,revert,revert-layer,serif,sans-serif,monospace,cursive,fantasy,math,emoji,system-ui,ui-serif,ui-sans-serif",
    "ui-monospace,ui-rounded,-apple-system,-webkit-standard,blinkmacsystemfont,.applesystemuifont,.sf,sans,mono",
    // Windows and Microsoft Office.
    "agency fb,aptos,arial,arial unicode,arialmt,bahnschrift,baskerville old face,bell,berlin sans fb,bierstadt,bodoni",
    "book antiqua,bookman old style,bradley hand,brush script,calibri,californian fb,calisto,cambria,cambria math,candara",
    "cascadia,centaur,century,century gothic,century schoolbook,comic sans,consolas,constantia,cooper,corbel,courier",
    "courier new,eras,franklin gothic,garamond,georgia,gill sans,goudy old style,grandview,impact,ink free,lucida",
    "lucida bright,lucida calligraphy,lucida console,lucida grande,lucida handwriting,lucida sans unicode",
    "lucida sans typewriter,microsoft sans serif,monotype corsiva,ms reference sans serif,ms sans serif,ms serif",
    "palatino linotype,perpetua,rockwell,seaford,segoe,segoe print,segoe script,segoe ui emoji,segoe ui historic",
    "segoe ui symbol,sitka,skeena,sylfaen,tahoma,tenorite,times new roman,timesnewroman,timesnewromanpsmt,trebuchet",
    "tw cen,verdana",
    // Their fonts for Arabic, Hebrew, and the scripts of Africa and South Asia.
    "aharoni,aldhabi,andalus,angsana new,aparajita,arabic transparent,arabic typesetting,browallia new,cordia new",
    "daunpenh,david,dokchampa,dubai,ebrima,frankruehl,gadugi,gautami,gisha,iskoola pota,kalinga,kartika,khmer,kokila,lao",
    "latha,leelawadee,levenim,mangal,microsoft himalaya,microsoft uighur,miriam,mongolian baiti,mv boli,myanmar,narkisim",
    "nirmala,nyala,raavi,sakkal majalla,shonar bangla,shruti,simplified arabic,th sarabun new,th sarabunpsk",
    "traditional arabic,tunga,urdu typesetting,utsaah,vani,vijaya,vrinda",
    // Chinese, Japanese and Korean fonts, also by their localised names.
    "apple sd gothic neo,batang,biz udgothic,biz udpgothic,dengxian,dfkai-sb,dotum,fangsong,gulim,gungsuh,heiti",
    "hiragino,hiragino kaku gothic,hiragino mincho,kaiti,malgun gothic,meiryo,microsoft jhenghei,microsoft yahei,mingliu",
    "ms gothic,ms mincho,ms pgothic,ms pmincho,ms ui gothic,nanum gothic,nsimsun,pingfang,pmingliu,simhei,simsun,songti",
    "wenquanyi micro hei,yu gothic,yu mincho,宋体,新宋体,黑体,楷体,仿宋,等线,微软雅黑,新細明體,細明體,標楷體,微軟正黑體",
    "ms 明朝,ms ゴシック,ms p明朝,ms pゴシック,游明朝,游ゴシック,メイリオ,맑은 고딕,바탕,굴림,돋움,궁서",
    // Apple's systems.
    "american typewriter,andale,apple color emoji,avenir,baskerville,charter,didot,futura,geeza,geneva,helvetica",
    "hoefler,menlo,monaco,new york,optima,palatino,san francisco,sf,sfmono-regular,times",
    // LibreOffice, Linux and Android.
    "albany,alef,amiri,bitstream vera,caladea,cantarell,carlito,cumberland,david libre,dejavu,droid,fira,freemono",
    "freesans,freeserif,gentium,gentium basic,gentium book basic,liberation,linux biolinum g,linux libertine g",
    "lohit devanagari,nimbus,nimbus roman,opensymbol,oxygen,oxygen-sans,scheherazade,source,source han,thorndale,ubuntu",
    // The menu of Google Docs, and other common text fonts.
    "amatic,archivo,arimo,assistant,atkinson hyperlegible,barlow,bitter,cabin,cairo,caveat,comfortaa,cousine,crimson,dm",
    "eb garamond,figtree,frutiger,google,heebo,ibm plex,inconsolata,inter,josefin,karla,lato,lexend,libre baskerville",
    "libre franklin,lobster,lora,manrope,merriweather,minion,montserrat,mukta,mulish,myriad,nunito,open,oswald,outfit",
    "pacifico,playfair,poppins,proxima,pt,public,quattrocento,quicksand,raleway,roboto,rubik,spectral,tajawal,tinos",
    "titillium,univers,work",
  ].flatMap((names) => names.split(",")),
);
/** The last word of a name, if it only names a weight, a width, a style, an edition or a region of its family. */
const VARIANT_SUFFIX_PATTERN = new RegExp(
  ` (?:${[
    "(?:semi|demi|extra|ultra)? ?(?:light|bold|condensed)|thin|regular|book|medium|demi|heavy|black|italic|cond|narrow",
    "sans|serif|slab|mono|code|display|text|rounded|flex|variable|ui|web|neue|next|nova|pron?|std|itc|lt|ms|mt|3",
    "cjk|hk|jp|kr|sc|tc|gb",
  ].join("|")})$`,
);
/** Every Noto font has the Unicode encoding. */
const NOTO_PATTERN = /^noto /;
/** Bounds the number of suffixes that are removed from one name. */
const MAX_NAME_LENGTH = 64;

/** `name` is a result of `listFontNames`. */
export function isTextFont(name: string): boolean {
  if (FAMILY_NAMES.has(name) || NOTO_PATTERN.test(name)) return true;
  const suffix = VARIANT_SUFFIX_PATTERN.exec(name);
  return suffix !== null && name.length <= MAX_NAME_LENGTH && isTextFont(name.slice(0, suffix.index));
}

const FIXED_WIDTH_PATTERN = /cou[rs]i|consol|menlo|monaco|mono(?!t)|\bcode|s typew/;
const SERIF_PATTERN = /(?<!sans.)serif|times|georgia|cambria|garamond|palatino|antiqua|book(?:man|$)|baskerville|tinos/;

/**
 * Returns the generic family that resembles the first of `names`, or `undefined` if that names no text font. The page
 * names no font of a record, because a system may download it.
 */
export function selectGenericFamily([name = ""]: string[]): string | undefined {
  if (!isTextFont(name) || /^(?:initial|revert)/.test(name)) return undefined;
  return FIXED_WIDTH_PATTERN.test(name) ? "monospace, monospace" : SERIF_PATTERN.test(name) ? "serif" : "sans-serif";
}
