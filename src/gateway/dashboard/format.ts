const groupedFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export function grouped(count: number): string {
    return groupedFormat.format(count);
}

export function compact(count: number): string {
    return compactFormat.format(count);
}

export function countOf(count: number, one: string, many: string): string {
    return `${grouped(count)} ${count === 1 ? one : many}`;
}

export function duration(ms: number): string {
    return ms < 1000 ? `${compact(ms)} ms` : `${compact(ms / 1000)} s`;
}

export function bytes(count: number): string {
    const power = Math.min(4, Math.floor(Math.log10(Math.max(1, count)) / 3));
    return `${compact(count / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power] ?? ""}`;
}

/** The time of day where the reader is. */
export function clock(ms: number): string {
    return new Date(ms).toLocaleTimeString("en-GB");
}

/** With the date, unless it is today's. */
export function moment(ms: number, nowMs: number): string {
    const day = (at: number): string => new Date(at).toLocaleDateString("en-GB", { day: "numeric", month: "short" });
    return day(ms) === day(nowMs) ? clock(ms) : `${day(ms)} ${clock(ms)}`;
}

export function clipped(text: string, most: number): string {
    return text.length <= most ? text : `${text.slice(0, most)}… and ${grouped(text.length - most)} more characters`;
}

export function messageOf(error: unknown): string {
    return error instanceof Error ? error.message : String(error);
}
