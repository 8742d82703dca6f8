#include "tools/cli/login/kept_sign_in.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <mutex>

#include "base/os/error.hpp"
#include "base/os/file.hpp"
#include "gateway/sign_on/signed_token.hpp"
#include "io/config/first_token.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using gateway::text_member;

constexpr Duration provider_patience = std::chrono::seconds(10);
constexpr std::int64_t pause_between_renewals_ms = 10'000;

std::int64_t wall_milliseconds() {
    return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

std::int64_t whole_member(const json::object& object, std::string_view name, std::int64_t otherwise = 0) {
    const json::value* const member = object.if_contains(name);
    if (member == nullptr || !member->is_number()) return otherwise;
    return static_cast<std::int64_t>(std::clamp(member->to_number<double>(), 0.0, 1e15));
}

// NOLINTBEGIN(concurrency-mt-unsafe)
std::filesystem::path folder_of_sign_ins() {
    const char* const state = std::getenv("XDG_STATE_HOME");
    if (state != nullptr && *state != '\0') return std::filesystem::path(state) / "tandem";
    const char* const home = std::getenv("HOME");
    return home == nullptr ? std::filesystem::path() : std::filesystem::path(home) / ".local/state/tandem";
}
// NOLINTEND(concurrency-mt-unsafe)

// A provider takes the second use of a refresh token for a theft, so commands that run at once take turns.
os::File lock_sign_ins(const std::filesystem::path& file) {
    os::File lock(file.parent_path() / "lock", O_RDWR | O_CREAT);
    os::checked(::flock(lock.fd(), LOCK_EX), "flock");
    return lock;
}

std::pair<SignInPlace, PersonsTokens> read_sign_in(const std::filesystem::path& file) {
    json::error_code error;
    json::value whole = json::parse(os::read_file(file), error);
    if (!whole.is_object() || !whole.get_object()["provider"].is_object())
        throw std::runtime_error(file.string() + " is damaged: run `tandem login`");
    const json::object& kept = whole.get_object();
    return {SignInPlace(kept.at("provider").get_object()),
            {text_member(kept, "token"), text_member(kept, "refresh_token"), whole_member(kept, "due_ms"),
             whole_member(kept, "expires_ms")}};
}

void write_sign_in(const std::filesystem::path& file, const SignInPlace& place, const PersonsTokens& tokens) {
    os::replace_file(file, json::serialize(json::object{{"provider", place.members()},
                                                        {"token", tokens.token},
                                                        {"refresh_token", tokens.refresh_token},
                                                        {"due_ms", tokens.due_ms},
                                                        {"expires_ms", tokens.expires_ms}}));
}

}  // namespace

gateway::ProviderAnswer SignInPlace::post(std::string_view endpoint, gateway::Form form) const {
    if (at(endpoint).empty()) throw std::runtime_error(fmt::format("the provider has no {}", endpoint));
    form["client_id"] = at("client_id");
    return gateway::ask_provider(at(endpoint), at("ca"), form, provider_patience);
}

json::object granted(const gateway::ProviderAnswer& answer) {
    if (answer.status == 200) return answer.body;
    throw std::runtime_error(fmt::format("the provider says: {} ({})", text_member(answer.body, "error_description"),
                                         text_member(answer.body, "error")));
}

PersonsTokens PersonsTokens::of(const json::object& answer, const SignInPlace& place) {
    for (const char* kind : {"access_token", "id_token"}) {
        const json::object claims = gateway::unverified_claims(text_member(answer, kind));
        if (!gateway::names_audience(claims, place.at("audience"))) continue;
        const std::int64_t now = wall_milliseconds();
        const std::int64_t life_ms = 1000 * (whole_member(claims, "exp") - whole_member(claims, "iat", now / 1000));
        return {text_member(answer, kind), text_member(answer, "refresh_token"), now + life_ms / 2, now + life_ms};
    }
    throw std::runtime_error("the provider gave no signed token for the audience " + place.at("audience"));
}

KeptSignIn::KeptSignIn(const std::filesystem::path& cluster_file, const ClusterFile& cluster) {
    const std::filesystem::path folder = folder_of_sign_ins();
    // A pipe has no real path.
    std::error_code unresolved;
    const std::string path = std::filesystem::canonical(cluster_file, unresolved);
    if (!folder.empty()) file_ = folder / (hash_of_token(path + '\n' + cluster.ca).substr(0, 32) + ".json");
}

bool KeptSignIn::exists() const {
    std::error_code unreadable;
    return std::filesystem::exists(file_, unreadable);
}

void KeptSignIn::keep(const SignInPlace& place, const PersonsTokens& tokens) const {
    if (file_.empty()) throw std::runtime_error("set HOME or XDG_STATE_HOME, under which a sign-in is kept");
    os::create_folder(file_.parent_path());
    const os::File lock = lock_sign_ins(file_);
    write_sign_in(file_, place, tokens);
}

void KeptSignIn::forget() const {
    const os::File lock = lock_sign_ins(file_);
    try {
        const auto [place, tokens] = read_sign_in(file_);
        if (!tokens.refresh_token.empty())
            granted(place.post("revocation_endpoint", {{"token", tokens.refresh_token}}));
    } catch (const std::runtime_error& failure) {
        complain(fmt::format("the refresh token is forgotten, but not revoked: {}", failure.what()));
    }
    std::filesystem::remove(file_);
}

std::shared_ptr<const TokenSource> KeptSignIn::token_source() const {
    struct Shared {
        std::mutex mutex;
        PersonsTokens tokens;
    };
    return std::make_shared<TokenSource>([kept = *this, shared = std::make_shared<Shared>()] {
        const std::lock_guard lock(shared->mutex);
        if (wall_milliseconds() >= shared->tokens.due_ms) shared->tokens = kept.renewed_if_due();
        return shared->tokens.token;
    });
}

PersonsTokens KeptSignIn::renewed_if_due() const {
    const os::File lock = lock_sign_ins(file_);
    auto [place, tokens] = read_sign_in(file_);
    if (wall_milliseconds() < tokens.due_ms) return tokens;
    try {
        if (tokens.refresh_token.empty()) throw std::runtime_error("the provider gave no refresh token");
        const gateway::Form form{{"grant_type", "refresh_token"}, {"refresh_token", tokens.refresh_token}};
        json::object answer = granted(place.post("token_endpoint", form));
        // The provider has retired the former one, even if this answer has no token for the cluster.
        if (std::string next = text_member(answer, "refresh_token"); !next.empty()) {
            tokens.refresh_token = std::move(next);
            write_sign_in(file_, place, tokens);
        }
        answer["refresh_token"] = tokens.refresh_token;
        tokens = PersonsTokens::of(answer, place);
    } catch (const std::runtime_error& failure) {
        if (wall_milliseconds() >= tokens.expires_ms) {
            throw std::runtime_error(fmt::format(
                "your sign-in has expired, and could not be renewed: {}\nRun `tandem login`, or give --token.",
                failure.what()));
        }
        tokens.due_ms = std::min(wall_milliseconds() + pause_between_renewals_ms, tokens.expires_ms);
    }
    write_sign_in(file_, place, tokens);
    return tokens;
}

}  // namespace tandem::cli
