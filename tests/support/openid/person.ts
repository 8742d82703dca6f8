// A person with a browser, who fills in whatever forms the provider shows.
import { createHash, randomUUID } from "node:crypto";

const unheardCallback = "http://127.0.0.1/callback";

/** Returns the URL at which there was nothing more to do. */
export async function browse(start: string, account: string): Promise<string> {
    const cookies = new Map<string, string>();
    let url = start;
    let body: URLSearchParams | undefined;
    while (!url.startsWith(unheardCallback)) {
        const headers = { Cookie: [...cookies].map((cookie) => cookie.join("=")).join("; ") };
        const response = await fetch(url, { method: body ? "POST" : "GET", body, headers, redirect: "manual" });
        for (const line of response.headers.getSetCookie()) {
            const [, name = "", value = ""] = /^([^=]+)=([^;]*)/.exec(line) ?? [];
            cookies.set(name, value);
        }
        const page = await response.text();
        if (response.status >= 400) throw new Error(`${url}: ${page}`);
        const moved = response.headers.get("Location");
        const next = moved ?? /<form[^>]* action="([^"]+)"/.exec(page)?.[1];
        if (next === undefined) break;
        url = new URL(next, url).href;
        body = moved === null ? new URLSearchParams({ login: account, password: "any" }) : undefined;
        for (const [, name = "", value = ""] of page.matchAll(/type="hidden" name="(\w+)" value="([^"]*)"/g)) {
            body?.set(name, value);
        }
    }
    return url;
}

/** Returns the ID token. */
export async function codeFlow(issuer: string, client_id: string, account: string): Promise<string> {
    const code_verifier = randomUUID() + randomUUID();
    const client = { client_id, redirect_uri: unheardCallback };
    const query = new URLSearchParams({
        ...client,
        response_type: "code",
        scope: "openid profile groups",
        code_challenge: createHash("sha256").update(code_verifier).digest("base64url"),
        code_challenge_method: "S256",
    });
    const code = new URL(await browse(`${issuer}/auth?${query.toString()}`, account)).searchParams.get("code") ?? "";
    const body = new URLSearchParams({ ...client, grant_type: "authorization_code", code, code_verifier });
    const response = await fetch(`${issuer}/token`, { method: "POST", body });
    return ((await response.json()) as { id_token: string }).id_token;
}
