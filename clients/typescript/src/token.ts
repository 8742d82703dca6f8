import { TandemError } from "./error.js";

/**
 * A function is for tokens that expire. It is called before each request, so it should keep a token and renew that well
 * before its end. What it throws counts as a failed try.
 */
export type Token = string | (() => string | Promise<string>);

export function checkedToken(token: unknown): string {
    if (typeof token === "string" && /^[!-~]+$/.test(token)) return token;
    throw new TandemError("denied", "a token is one word of printable ASCII");
}
