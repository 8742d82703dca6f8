// Gets a person's signed token from the cluster's OpenID provider, by the code flow with PKCE, and renews it.
// The page checks no signature, since it only passes the token on to a box.

const storageKey = "tandem-sign-on";
const patienceMs = 10_000;

export interface Provider {
    issuer: string;
    audience: string;
    client_id: string;
    scope: string;
    authorization_endpoint: string;
    token_endpoint: string;
    revocation_endpoint: string;
}

export interface Renewal {
    provider: Provider;
    refreshToken: string;
    /** Half way through the token's life, by this machine's clock. */
    dueMs: number;
}

export interface SignedToken {
    token: string;
    renewal?: Renewal;
}

/** What the page keeps while the person is at the provider's. */
interface Departure {
    provider: Provider;
    state: string;
    verifier: string;
    hash: string;
}

interface Claims {
    aud?: string | string[];
    exp?: number;
    iat?: number;
}

function base64Of(bytes: Uint8Array): string {
    return btoa(String.fromCharCode(...bytes))
        .replaceAll("+", "-")
        .replaceAll("/", "_")
        .replaceAll("=", "");
}

function randomText(): string {
    return base64Of(crypto.getRandomValues(new Uint8Array(32)));
}

function claimsOf(token = ""): Claims {
    try {
        return JSON.parse(atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"))) as Claims;
    } catch {
        return {}; // An access token need not be readable.
    }
}

function redirectUri(): string {
    return `${location.origin}/`;
}

async function requestTokens(provider: Provider, form: Record<string, string>): Promise<SignedToken> {
    const body = new URLSearchParams({ ...form, client_id: provider.client_id });
    const signal = AbortSignal.timeout(patienceMs);
    const response = await fetch(provider.token_endpoint, { method: "POST", body, signal }).catch(() => {
        throw new Error(`the provider does not answer, or does not allow the origin ${location.origin}`);
    });
    const answer = (await response.json()) as Record<string, string | undefined>;
    if (!response.ok) throw new Error(`the provider says: ${answer.error_description ?? answer.error ?? ""}`);
    const token = [answer.access_token, answer.id_token].find((each) =>
        [claimsOf(each).aud].flat().includes(provider.audience),
    );
    if (token === undefined) throw new Error(`the provider gave no signed token for ${provider.audience}`);
    const refreshToken = answer.refresh_token ?? form.refresh_token;
    if (refreshToken === undefined) return { token };
    const { exp = 0, iat = Date.now() / 1000 } = claimsOf(token);
    return { token, renewal: { provider, refreshToken, dueMs: Date.now() + ((exp - iat) * 1000) / 2 } };
}

/** Undefined unless the cluster has one. */
export async function findProvider(): Promise<Provider | undefined> {
    const response = await fetch("/v1/login/provider").catch(() => undefined);
    const provider = response?.ok ? ((await response.json()) as Provider) : undefined;
    return provider?.authorization_endpoint ? provider : undefined;
}

export async function leaveForProvider(provider: Provider): Promise<void> {
    const departure: Departure = { provider, state: randomText(), verifier: randomText(), hash: location.hash };
    const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(departure.verifier));
    const url = new URL(provider.authorization_endpoint);
    const query = {
        response_type: "code",
        client_id: provider.client_id,
        redirect_uri: redirectUri(),
        scope: provider.scope,
        state: departure.state,
        code_challenge: base64Of(new Uint8Array(challenge)),
        code_challenge_method: "S256",
    };
    for (const [name, value] of Object.entries(query)) url.searchParams.set(name, value);
    sessionStorage.setItem(storageKey, JSON.stringify(departure));
    location.assign(url);
}

/** Undefined unless the provider has just sent the browser back here. */
export function returnFromProvider(): Promise<SignedToken> | undefined {
    const departure = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") as Departure | null;
    sessionStorage.removeItem(storageKey);
    const query = new URLSearchParams(location.search);
    if (!query.has("state")) return undefined;
    history.replaceState(null, "", `/${departure?.hash ?? ""}`);
    if (departure?.state !== query.get("state")) return Promise.reject(new Error("this tab did not ask to sign in"));
    const code = query.get("code");
    if (code === null) {
        const why = query.get("error_description") ?? query.get("error") ?? "";
        return Promise.reject(new Error(`the provider says: ${why}`));
    }
    const { provider, verifier } = departure;
    const form = { grant_type: "authorization_code", code, redirect_uri: redirectUri(), code_verifier: verifier };
    return requestTokens(provider, form);
}

export function renewTokens({ provider, refreshToken }: Renewal): Promise<SignedToken> {
    return requestTokens(provider, { grant_type: "refresh_token", refresh_token: refreshToken });
}

/** The page has forgotten the refresh token, so nothing more can be done if this fails. */
export function revokeRenewal({ provider, refreshToken }: Renewal): void {
    if (!provider.revocation_endpoint) return;
    const body = new URLSearchParams({ token: refreshToken, client_id: provider.client_id });
    fetch(provider.revocation_endpoint, { method: "POST", body, keepalive: true }).catch(() => undefined);
}
