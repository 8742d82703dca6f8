#include "gateway/sign_on/provider.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/url.hpp>

#include "gateway/http/text.hpp"
#include "gateway/outside/curl_library.hpp"
#include "io/config/box_config.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

constexpr std::size_t most_provider_answer_bytes = std::size_t{1} << 20U;
constexpr std::size_t most_signing_keys = 48;
constexpr std::size_t most_signing_key_bytes = 1024;  // RSA of 4,096 bits takes about 750.
constexpr std::size_t most_url_bytes = 1024;
// Both requests together must end before a client that waits for them is given up.
constexpr Duration discovery_patience = std::chrono::seconds(4);

std::size_t take_provider_bytes(char* bytes, std::size_t /*one*/, std::size_t count, void* into) {
    std::string& text = *static_cast<std::string*>(into);
    return text.append(bytes, count).size() > most_provider_answer_bytes ? 0 : count;
}

int is_stopped(void* stop, curl_off_t /*unused*/, curl_off_t /*unused*/, curl_off_t /*unused*/, curl_off_t /*unused*/) {
    return static_cast<int>(static_cast<const std::stop_token*>(stop)->stop_requested());
}

bool is_on_loopback(const std::string& url) {
    const auto parsed = boost::urls::parse_uri(url);
    return parsed && is_loopback(parsed->host_address());
}

json::object document_at(const std::string& url, const std::string& ca, const std::stop_token& stop) {
    ProviderAnswer answer = ask_provider(url, ca, {}, discovery_patience, stop);
    if (answer.status != 200) throw std::runtime_error(fmt::format("{}: HTTP status {}", url, answer.status));
    return std::move(answer.body);
}

// Only public members are kept. So a shared secret, with which anyone who can read it could sign, is no key here.
std::optional<SigningKey> signing_key_of(const json::value& listed) {
    if (!listed.is_object()) return std::nullopt;
    const json::object& jwk = listed.get_object();
    const std::string type = text_member(jwk, "kty");
    if ((type != "RSA" && type != "EC") || (jwk.contains("use") && jwk.at("use") != "sig")) return std::nullopt;
    json::object kept;
    for (const char* member : {"kty", "alg", "n", "e", "crv", "x", "y"}) {
        if (const std::string text = text_member(jwk, member); !text.empty()) kept[member] = text;
    }
    SigningKey key{text_member(jwk, "kid"), json::serialize(kept)};
    return key.id.size() + key.jwk.size() <= most_signing_key_bytes ? std::optional(key) : std::nullopt;
}

std::vector<SigningKey> signing_keys_at(const std::string& url, const std::string& ca, const std::stop_token& stop) {
    json::object set = document_at(url, ca, stop);
    const json::array* const listed = set["keys"].if_array();
    if (listed == nullptr) throw std::runtime_error(url + ": the answer has no list of keys");
    std::vector<SigningKey> keys;
    for (const json::value& each : *listed) {
        if (std::optional<SigningKey> key = signing_key_of(each)) keys.push_back(std::move(*key));
    }
    if (keys.size() > most_signing_keys)
        throw std::runtime_error(fmt::format("{}: it has more than {} keys", url, most_signing_keys));
    std::ranges::sort(keys);
    return keys;
}

// Some providers refuse a scope that they do not know, and others tell nothing without it.
std::string scope_among(const json::array* offered) {
    std::string scope = "openid";
    for (const char* wanted : {"profile", "email", "groups", "offline_access"}) {
        if (offered != nullptr && std::ranges::count(*offered, json::value(wanted)) != 0)
            scope += fmt::format(" {}", wanted);
    }
    return scope;
}

}  // namespace

std::string encode_form(const Form& form) {
    std::string text;
    for (const auto& [name, value] : form) {
        text += fmt::format("{}{}={}", text.empty() ? "" : "&", name,
                            boost::urls::encode(value, boost::urls::unreserved_chars));
    }
    return text;
}

std::string text_member(const json::object& object, std::string_view name) {
    const json::value* const member = object.if_contains(name);
    return member != nullptr && member->is_string() ? std::string(member->get_string()) : std::string();
}

void require_safe_url(const std::string& url) {
    const auto parsed = boost::urls::parse_uri(url);
    const bool is_safe = parsed && (url.starts_with("https://") || (url.starts_with("http://") && is_on_loopback(url)));
    if (is_safe && !parsed->has_userinfo() && url.size() <= most_url_bytes) return;
    throw std::runtime_error(fmt::format("expected https://HOST/PATH, or http on loopback, and got {}", excerpt(url)));
}

ProviderAnswer ask_provider(const std::string& url, const std::string& ca, const Form& form, Duration patience,
                            const std::stop_token& stop) {
    require_safe_url(url);
    const CurlLibrary& curl = CurlLibrary::get();
    const std::unique_ptr<CURL, decltype(curl.easy_cleanup)> handle(curl.easy_init(), curl.easy_cleanup);
    if (!handle) throw std::bad_alloc();
    const auto set = [&](CURLoption option, auto value) { curl.easy_setopt(handle.get(), option, value); };
    std::string text;
    std::string authorities = ca;
    curl_blob blob{authorities.data(), authorities.size(), CURL_BLOB_NOCOPY};
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_USERAGENT, "tandem");
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_QUICK_EXIT, 1L);  // Or it would wait beyond its patience for a name server.
    set(CURLOPT_TIMEOUT_MS, static_cast<long>(patience / std::chrono::milliseconds(1)));
    set(CURLOPT_WRITEFUNCTION, &take_provider_bytes);
    set(CURLOPT_WRITEDATA, &text);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, &is_stopped);
    set(CURLOPT_XFERINFODATA, &stop);
    if (is_on_loopback(url)) set(CURLOPT_PROXY, "");
    if (!form.empty()) set(CURLOPT_COPYPOSTFIELDS, encode_form(form).c_str());
    if (!ca.empty()) {
        set(CURLOPT_CAINFO_BLOB, &blob);
        set(CURLOPT_CAPATH, nullptr);
    }
    if (const CURLcode code = curl.easy_perform(handle.get()); code != CURLE_OK) {
        const char* const why = code == CURLE_WRITE_ERROR ? "the answer is too large" : curl.easy_strerror(code);
        const char* const cure = code == CURLE_PEER_FAILED_VERIFICATION ? " (see --ca-file)" : "";
        throw std::runtime_error(fmt::format("{}: {}{}", url, why, cure));
    }
    long status = 0;
    curl.easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
    json::error_code error;
    json::value body = json::parse(text, error);
    if (status == 200 && !form.empty() && text.empty()) return {status};  // As after a revocation.
    if (!body.is_object()) throw std::runtime_error(fmt::format("{}: HTTP status {}, and no JSON object", url, status));
    return {status, std::move(body.get_object())};
}

Provider discover_provider(const std::string& issuer, const std::string& ca, const std::stop_token& stop) {
    const std::string url = issuer.substr(0, issuer.find_last_not_of('/') + 1) + "/.well-known/openid-configuration";
    json::object document = document_at(url, ca, stop);
    if (const std::string named = text_member(document, "issuer"); named != issuer)
        throw std::runtime_error(fmt::format("{}: it names the issuer {}", url, json_string(named.substr(0, 200))));
    const auto address = [&](const char* name) {
        std::string given = text_member(document, name);
        if (!given.empty()) require_safe_url(given);
        if (given.starts_with("http:") && !issuer.starts_with("http:"))
            throw std::runtime_error(fmt::format("{}: its {} is not https", url, name));
        return given;
    };
    if (address("jwks_uri").empty()) throw std::runtime_error(url + ": it names no jwks_uri");
    return {.keys = signing_keys_at(address("jwks_uri"), ca, stop),
            .authorization_endpoint = address("authorization_endpoint"),
            .token_endpoint = address("token_endpoint"),
            .device_endpoint = address("device_authorization_endpoint"),
            .revocation_endpoint = address("revocation_endpoint"),
            .scope = scope_among(document["scopes_supported"].if_array())};
}

void keep_within_scope(Provider& found, const Provider& before) {
    if (before.scope.empty()) return;
    std::vector<std::string_view> kept;
    for (std::string_view rest = found.scope; !rest.empty();) {
        const std::string_view scope = take_until(rest, ' ');
        if (before.scope.find(scope) != std::string::npos) kept.push_back(scope);
    }
    found.scope = fmt::format("{}", fmt::join(kept, " "));
}

}  // namespace tandem::gateway
