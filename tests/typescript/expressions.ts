// Seeded expressions of JavaScript. In a template, each name in capitals stands for a value of that kind.

type Random = (below: number) => number;

const words = (text: string): string[] => text.trim().split(/\s+/);
const edges = [7, 8, 15, 16, 30, 31, 32, 33, 52, 53, 54, 62, 63, 64, 65, 95, 96, 127, 128];

const kinds: Record<string, string[]> = {
    BITS: ["0", "1", ...edges.map(String)],
    SMALL: words("0 1 2 3 4 5 7 10 20 (-1) (-2) (-5)"),
    NUM: [
        ...words("SMALL SMALL (-0) 0.1 0.5 (-0.5) 1.5 2.5 (-2.5) 1.005 7.5 (-750) 123.456 1e21 1e-7 5e-324 1e308"),
        ...words("NaN Infinity (-Infinity) 0.49999999999999994 (2**BITS) (-(2**BITS)) (2**BITS-1) (1-2**BITS)"),
        ...words("(2**BITS+SMALL/4) (SMALL*1234.5678) (SMALL/3) (SMALL*1e9)"),
    ],
    BIG: words(`0n 1n (-1n) 10n (-750n) (-100000n) 3000000000n BigInt(SMALL) (1n<<BigInt(BITS)) (-(1n<<BigInt(BITS)))
        ((1n<<BigInt(BITS))+BigInt(SMALL)) (BigInt(SMALL)-(1n<<BigInt(BITS))) (BigInt(SMALL)*7n**BigInt(BITS))`),
    TEXT: [
        ...["", " ", "a", "b", "ab", "Ab", "a,b,,c", " 12 ", "-0", "1e3", "0x1F", "0b11", "1_0", "12px", ".5", "5."],
        ...["007", "-12", "+3", "Infinity", "é", "e\u0301", "ß", "İ", "ΑΣ", "😀", "a😀b", "\ud800", "\0", "a\nb"],
        ...["\u00a0x\ufeff", "$&$1$$", "%E2%82%AC", "%", "a b&c=d/é", "__proto__", "9007199254740993", "aaa"],
    ].map((text) => JSON.stringify(text)),
    KEY: words(`"a" "b" "c" "" "1" "10" "2" "-1" "01" "4294967295" "é"`),
    LIST: words("[] [NUM] [NUM,NUM,NUM] [SMALL,SMALL,SMALL,SMALL,SMALL] [TEXT,TEXT,TEXT] [1,,3] [ANY,ANY] [[1,[2]],3]"),
    ANY: words("NUM NUM TEXT TEXT BIG true false null undefined [] [SMALL] ({}) ({a:NUM})"),
    TIME: words("0 (-1) 951782400000 1798761599999 (SMALL*1e11) (SMALL*1e13) 8.64e15 (-62198755200000) NaN"),
    DAY: words(`"2027-01-09" "2027-01" "2027" "2027-01-09T03:04" "2027-01-09T03:04:05.6Z" "2027-01-09T24:00:00Z"
        "2027-01-09T03:04:05.678912+05:30" "+012027-01-09T00:00:00Z" "2027-13-01" "2024-02-29" "2027-01-09\\x2003:04:05"
        "Sat,\\x2009\\x20Jan\\x202027\\x2003:04:05\\x20GMT" "Jan\\x209,\\x202027" "2027/01/09" "2027-01-09T03:04:05-0800" ""`),
    PATTERN: words(String.raw`/a/ /a*/g /(a)|(b)/g /\b/g /^.$/u /./gsu /\s+/g /(?<x>\w),?/g /\p{L}+/gu /[^a-z]/gi
        /(?<=a)./ /(?:)/g /\d+(\.\d*)?/y /^b/m /(a*)*?b/ /é/i /(.)\1/d /[\w-]+/ /ss|ß/giu`),
    DOCUMENT:
        words(String.raw`1 -0 01 -01 1. 1.e3 .5 -.5 - +1 1e 1e+2 1E400 0x10 1_0 0.1e-2 NaN -Infinity 1n nul true "\u00e9"
        "\ud83d" "\x41" "\'" "\/" "\v" "\0" "\u{41}" 'a' [1,] [,1] {"a":1,} {a:1} {"a":1,"a":2} {"__proto__":1} /**/1 {"2":0,"1":[]}`).map(
            (text) => JSON.stringify(text),
        ),
    COMPARE: words("< <= > >= == != === !=="),
    OPERATE: words("+ - * / % & | ^"),
    TYPED: words("Int8Array Uint8Array Uint8ClampedArray Int16Array Uint32Array Float32Array Float64Array"),
};

const methods = (receiver: string, calls: string): string[] => words(calls).map((call) => `${receiver}.${call}`);

/** The standard leaves the last digits of powers, logarithms and the like to each engine, so those are not here. */
export const pureTemplates = [
    ...words("BIG·COMPARE·NUM NUM·COMPARE·BIG BIG·COMPARE·BIG BIG·COMPARE·TEXT ANY·COMPARE·ANY ANY·OPERATE·ANY"),
    ...words("BIG·OPERATE·BIG NUM·OPERATE·NUM NUM<<NUM NUM>>NUM NUM>>>NUM ~ANY -ANY +ANY !ANY typeof·ANY"),
    ...words("BIG<<BigInt(BITS) BIG>>BigInt(BITS) BIG<<BigInt(-BITS) BIG**BigInt(SMALL) SMALL**(SMALL&7) `${ANY}`"),
    ...words("((x)=>[x++,x,--x,--x])(ANY) Number(ANY) Number(BIG) BigInt(ANY) String(NUM) parseFloat(TEXT)"),
    ...words("parseInt(TEXT) parseInt(TEXT,SMALL) encodeURIComponent(TEXT) decodeURIComponent(TEXT) encodeURI(TEXT)"),
    ...methods("BigInt", "asUintN(BITS,BIG) asIntN(BITS,BIG)"),
    ...methods("(BIG)", "toString(2) toString(16) toString(36)"),
    ...methods("(NUM)", "toFixed(SMALL) toPrecision(SMALL) toExponential(SMALL) toExponential() toString(2)"),
    ...methods("Math", "round(NUM) floor(NUM) ceil(NUM) trunc(NUM) sign(NUM) abs(NUM) sqrt(NUM) fround(NUM)"),
    ...methods("Math", "min(ANY,NUM) max(NUM,NUM,NUM) imul(NUM,NUM) clz32(NUM)"),
    ...methods("Number", "isInteger(ANY) isSafeInteger(NUM)"),
    ...methods("TEXT", "at(SMALL) slice(SMALL,NUM) substring(NUM,SMALL) substr(SMALL,SMALL) codePointAt(SMALL)"),
    ...methods("TEXT", "indexOf(TEXT,NUM) lastIndexOf(TEXT,NUM) startsWith(TEXT,SMALL) endsWith(TEXT,SMALL) trim()"),
    ...methods("TEXT", `padStart(SMALL,TEXT) repeat(SMALL) toUpperCase() toLowerCase() normalize() normalize("NFKD")`),
    ...methods("TEXT", "split(TEXT) split(PATTERN,SMALL) match(PATTERN) search(PATTERN) replace(PATTERN,TEXT)"),
    ...methods("TEXT", "replaceAll(TEXT,TEXT) isWellFormed() includes(TEXT)"),
    ...words("[...TEXT] [...TEXT.matchAll(PATTERN)] PATTERN.exec(TEXT)"),
    ...methods("LIST", "sort() toSorted((a,b)=>(a>b)-(a<b)||0).length reverse() join(TEXT) flat(SMALL) at(NUM)"),
    ...methods("LIST", "slice(NUM,NUM) splice(SMALL,SMALL) toSpliced(SMALL,SMALL,1) with(SMALL,0) fill(9,SMALL,SMALL)"),
    ...methods("LIST", "indexOf(NUM,SMALL) lastIndexOf(NUM) includes(ANY) copyWithin(SMALL,SMALL) concat(LIST,ANY)"),
    ...methods("LIST", "map((x,i)=>i) findLast((x)=>x) reduce((a,b)=>a+b) flatMap((x)=>[x,x]) toReversed()"),
    ...methods("new·TYPED([NUM,NUM,NUM])", "sort() subarray(SMALL) includes(NUM) indexOf(NUM) fill(NUM,SMALL) join()"),
    ...words("new·BigInt64Array([BIG,BIG]).sort() new·BigUint64Array([BIG,BIG]).sort() new·Set(LIST)"),
    ...words("new·BigUint64Array([5n,BIG]).includes(BIG) new·Set([BIG,BIG,BIG-1n+1n]) new·Map([[ANY,1],[ANY,2]])"),
    ...words(
        "((v)=>(v.setFloat64(0,NUM||1),[v.getBigUint64(0),v.getInt32(1,true)]))(new·DataView(new·ArrayBuffer(8)))",
    ),
    ...words("JSON.stringify(ANY) JSON.stringify({[KEY]:LIST,[KEY]:ANY},null,SMALL) JSON.parse(TEXT)"),
    ...words(`JSON.parse(DOCUMENT) JSON.parse("["+DOCUMENT+","+TEXT+"]") JSON.parse('"'+TEXT+'"') Number(DOCUMENT)`),
    ...words("(({a,...rest})=>rest)(ANY) Object.assign({},ANY,ANY) Array.from(ANY) Object.fromEntries([[ANY,1]])"),
    ...words("(TEXT.repeat(600)+TEXT.repeat(900))·COMPARE·(TEXT.repeat(900)+TEXT) BigInt(NUM) BigInt(DOCUMENT)"),
    ...words("new·Set([TEXT.repeat(9000)+TEXT,TEXT.repeat(9000)+TEXT]).size -(BIG) ~(BIG) ((x)=>[x++,x,--x,--x])(BIG)"),
    ...words(
        "((x)=>{switch(x){case·NUM:return·1;case·BIG:return·2}})(ANY) ((x)=>(x+=ANY,x))(ANY) (BIG*BIG*BIG)/(BIG*BIG)",
    ),
    ...words(
        "((x)=>(x[NUM]=1,x.length>99?Object.keys(x):x))(LIST) ((x)=>(x.length=SMALL,x))(LIST) LIST[ANY] TEXT[ANY]",
    ),
    ...words("JSON.parse(JSON.stringify([NUM,TEXT])) ({[KEY]:1,[KEY]:2,[NUM]:3,...ANY}) Object.entries(ANY)"),
    ...methods(
        "new·Date(TIME)",
        "toISOString() toJSON() toUTCString() getUTCDay() getUTCFullYear() setUTCMonth(SMALL)",
    ),
    ...methods("new·Date(TIME)", "setUTCDate(SMALL*9) setUTCHours(SMALL*9,SMALL) setUTCFullYear(SMALL) toDateString()"),
    ...words("Date.parse(DAY) Date.UTC(SMALL,SMALL,SMALL) new·Date(2027,SMALL,SMALL*9,SMALL) new·Date(NUM)"),
];

/** They change the fields of modules/evaluator.ts, or read them. */
export const stateTemplates = methods(
    "this",
    `number=NUM text=KEY+"😀" big=BigInt.asIntN(64,BIG) date=new·Date(SMALL*1e11) date.setUTCMonth(SMALL)
    numbers.push(NUM) numbers.splice(SMALL,1) numbers.reverse() bytes[SMALL]=NUM set.add(NUM) set.delete(NUM)
    map.set(KEY,{name:KEY,tags:[]}) map.set(KEY,{name:"",size:SMALL,tags:[KEY]}) map.get(KEY)?.tags.push(KEY)
    map.delete(KEY) record[KEY]=NUM record={...this.record,[KEY]:SMALL} map.get(KEY)`,
);

export function fill(template: string, random: Random): string {
    return template.replaceAll("·", " ").replace(/\b[A-Z]{3,}\b/g, (name) => {
        const choices = kinds[name];
        return choices ? fill(choices[random(choices.length)] ?? "", random) : name;
    });
}
