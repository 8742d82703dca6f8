/** 32 letters, which no other client will draw. Node 18 has no global `crypto`, and this need not be a secret. */
export function randomName(): string {
    return Array.from({ length: 32 }, () => String.fromCharCode(97 + Math.floor(Math.random() * 26))).join("");
}
