// Who may do what. The box's configuration names the first admin token; the others are in the map, as hashes.
// People show tokens that the map's provider has signed, which sign_on/ verifies.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/map/map.hpp"
#include "gateway/dispatch/caller.hpp"
#include "gateway/refusal.hpp"
#include "io/config/first_token.hpp"

namespace tandem::gateway {

class People;
struct Person;

// The 32 bytes of HMAC-SHA256.
std::string raw_signature(std::string_view key, std::string_view text);
// What a token's holder is given. It names a map that lists the token, so a box can tell that its own is too old.
std::string issued_secret(std::string_view secret, std::uint64_t map_version);
std::string_view word_for(TokenRole role);
std::optional<TokenRole> role_named(std::string_view name);
std::string_view word_for(Priority priority);
std::optional<Priority> priority_named(std::string_view name);

// Lets a browser read with no header. A cookie goes to every port of a host, and a URL into logs, so each half is
// useless without the other, and neither reveals the token.
struct SessionPass {
    std::string cookie;
    std::string key;
};

// What a request has shown: a token, or one of its sessions, which can only read.
struct Grant : Token {
    std::optional<SessionId> session;
    TokenLimits limits;
    bool is_first_token = false;
    std::string sender_limits;  // As SenderLimits has them.
    std::string owner;          // The name under which it owns producers and keys.
    InputTerms terms;
    std::string pass_salt;  // With which its session was signed.
    // Null for a token of the cluster. A person's role and prefixes are those that `fit_to_need` last chose.
    std::shared_ptr<const Person> person;
    std::vector<std::string> more_prefixes;
};

// What a route or a frame touches.
enum class Object : std::uint8_t {
    nothing,    // But the module's schema, or the client's own session or connection.
    producers,  // Inputs, and what their sender needs in order to number them.
    processes,  // Their states and outputs, and lists of them or of their consumers.
    consumer,
    cluster,
};

struct Need {
    TokenRole role = TokenRole::admin;
    Object object = Object::cluster;
    // Of the consumer, or of the process or a prefix. Processes that are found only later each need `require_reach`.
    std::optional<std::string_view> name;
};

// A person may have several roles, each with its own prefix. This chooses those that serve the need, and among them
// prefers one that reaches `wanted`. Call it before `require_access`.
void fit_to_need(Grant& grant, const Need& need, std::string_view wanted);
// The one check of what a token may touch. It throws a Refusal, as do the two that complete it.
void require_access(const Grant& grant, const Need& need);
void require_reach(const Grant& grant, std::string_view process);
// For a consumer, which is judged by one prefix.
void require_reach(const Token& token, std::string_view process);
// The part of that prefix which it reaches. Throws a Refusal if there is none, or no one prefix can name it.
std::string narrowed_to_reach(const Grant& grant, const std::string& prefix);
void require_message(const Grant& grant, std::string_view name);
// Whether it may read all that the status shows.
bool sees_cluster(const Grant& grant);

// As in ProducerPosition. A person has their own, since their prefixes may be several, and change with their groups.
std::uint64_t reach_of(const Grant& grant);
// Null if it has none.
const TokenLimits* limits_of(const Map& map, const Token& token);
const TokenShare* share_of(const Map& map, const Token& token);  // Likewise.

// As in Grant.
const std::string& owner_of(const Map& map, const Token& token);

// False if that map, which may be null, has revoked the token or ended the session. Any thread may call it.
bool is_listed_in(const Map* map, const Grant& grant);

// Which map may vouch for a token.
enum class Judging : std::uint8_t {
    by_current_map,
    // For watching and recovering a cluster that has stopped. A box that is cut off may have missed a revocation.
    by_last_known_map,
};

// Whether this box's newest map has every change of tokens that has been confirmed, and if not, why.
enum class Currency : std::uint8_t { current, starting, out_of_touch };

// Judges by the newest map that the box has seen. The map by which it routes may wait for its disk or for a module.
class Access {
public:
    // `newest_map` may give null.
    Access(const FirstToken& first, std::function<MapPtr()> newest_map, std::function<Currency()> currency);

    // The cluster's, by which tokens expire.
    void set_clock(std::function<WallTime()> clock) { clock_ = std::move(clock); }
    // Without this, no signed token is valid. It must outlive this.
    void set_people(People& people) { people_ = &people; }
    // These two say whether some token or session may have ended since their last call, so that its streams must end.
    [[nodiscard]] bool take_expiries();
    [[nodiscard]] bool take_revocations();
    // These throw a Refusal unless the token is known to be valid. It may be Unsettled.
    [[nodiscard]] Grant authenticate(std::string_view secret, Judging judging = Judging::by_current_map) const;
    [[nodiscard]] Grant authenticate(const SessionPass& pass, Judging judging = Judging::by_current_map) const;
    void require_still_valid(const Grant& grant, Judging judging = Judging::by_current_map) const;
    [[nodiscard]] bool is_revoked(const Grant& grant) const;
    // For a grant that is.
    [[nodiscard]] const char* why_revoked(const Grant& grant) const;
    [[nodiscard]] const Grant& first_token() const { return admin_; }

    // Begins a session.
    [[nodiscard]] SessionPass pass_for(const Token& token, const Person* person = nullptr) const;
    // Stands for the session in place of a token, at any box. Empty until the cluster has been upgraded.
    [[nodiscard]] std::optional<std::string> bearer_for(const SessionPass& pass) const;
    // The session with that key, ended or not. Empty if the key is false or its token is gone. Throws CannotJudge.
    [[nodiscard]] std::optional<Grant> find_session(std::string_view key) const;

private:
    // The map is read after its currency, so that it is at least as new as that says.
    struct View {
        Currency currency = Currency::starting;
        MapPtr map;

        // `version` is that of a map which lists the token, by its holder's word.
        void require_current() const;
    };

    [[nodiscard]] View view() const { return {currency_(), newest_map_()}; }
    [[nodiscard]] bool has_expired(const Grant& grant) const;
    [[nodiscard]] const Token* find(const Map* map, const std::function<bool(const Token&)>& matches) const;
    [[nodiscard]] std::optional<Grant> session_in(const Map* map, std::string_view key) const;
    [[nodiscard]] std::optional<Grant> persons_session_in(const Map* map, std::string_view key) const;
    [[nodiscard]] Grant admit_person(const View& seen, std::string_view token, const std::string& hash,
                                     Judging judging) const;
    [[nodiscard]] Grant admit_session(const View& seen, std::string_view key, const std::optional<Grant>& found,
                                      Judging judging) const;
    [[nodiscard]] Grant admit(const View& seen, const std::optional<Grant>& found, Judging judging) const;
    void require_valid_in(const View& seen, const Grant& grant, Judging judging) const;
    [[nodiscard]] std::string signing_key(const Map* map) const;
    [[nodiscard]] SessionPass signed_pass(const Map* map, const Token& token, const SessionId& session) const;
    [[nodiscard]] std::string persons_key(const Map* map, std::string_view described, const SessionId& session) const;
    [[nodiscard]] std::string signed_bearer(const Map* map, std::string_view key) const;

    std::string signing_secret_;
    Grant admin_;
    std::function<MapPtr()> newest_map_;
    std::function<Currency()> currency_;
    std::function<WallTime()> clock_ = [] { return WallTime(); };
    People* people_ = nullptr;
    WallTime expiries_taken_;
    MapPtr revocations_taken_;
};

}  // namespace tandem::gateway
