#include "gateway/sign_on/people.hpp"

#include <boost/asio/post.hpp>

#include "base/os/priority.hpp"
#include "io/config/first_token.hpp"

namespace tandem::gateway {
namespace {

std::exception_ptr cannot_judge(const std::string& why) {
    return std::make_exception_ptr(CannotJudge(why));
}

}  // namespace

// At the host's priority, a flood of false tokens took cores from readings (journal/single-sign-on.md).
People::People(Surroundings surroundings) : surroundings_(std::move(surroundings)) {
    boost::asio::post(verifier_, [] { os::give_way(); });
}

PersonPtr People::find(std::string_view token, const std::string& hash, const MapPtr& map) {
    forget_unless_under(*map->login());
    PersonPtr person;
    if (const auto recent = recent_.find(hash); recent != recent_.end()) {
        person = recent->second;
    } else if (const auto earlier = earlier_.find(hash); earlier != earlier_.end()) {
        remember(hash, person = earlier->second);
    }
    if (!person || is_key_withdrawn(*person, map)) throw Unsettled(token);
    return person;
}

void People::settle(const Unsettled& question, const Done& done) {
    surroundings_.post([this, token = question.token(), done] {
        token.empty() ? ask_provider_about(std::nullopt, nullptr, done) : verify(token, done);
    });
}

void People::verify(const std::string& token, const Done& done) {
    const MapPtr map = surroundings_.newest_map();
    if (!map || map->login() == nullptr) return done(nullptr);
    if (verifying_ >= most_verifying) return done(cannot_judge("too many new tokens are being checked: try again"));
    ++verifying_;
    boost::asio::post(verifier_, [this, token, done, map, provider = watch().provider(map)] {
        std::function<void()> conclude;
        try {
            const auto person = std::make_shared<const Person>(
                verify_signed_token(token, *map->login(), *provider, surroundings_.clock()));
            conclude = [this, person, map, done, hash = hash_of_token(token)] {
                forget_unless_under(*map->login());
                remember(hash, person);
                done(nullptr);
            };
        } catch (const WrongKey& refusal) {
            conclude = [this, token, refusal, provider, done] { on_wrong_key(token, refusal, *provider, done); };
        } catch (const Refusal& refusal) {
            conclude = [done, refusal] { done(std::make_exception_ptr(refusal)); };
        }
        surroundings_.post([this, conclude = std::move(conclude)] {
            --verifying_;
            conclude();
        });
    });
}

void People::on_wrong_key(const std::string& token, const WrongKey& refusal, const Provider& tried, const Done& done) {
    const MapPtr map = surroundings_.newest_map();
    if (map->login() == nullptr || watch().provider(map)->keys != tried.keys) return verify(token, done);
    if (refusal.unknown_id()) return ask_provider_about(refusal.unknown_id(), std::make_exception_ptr(refusal), done);
    watch().doubt_keys();
    done(std::make_exception_ptr(refusal));
}

void People::ask_provider_about(const std::optional<std::string>& key_id, const std::exception_ptr& if_absent,
                                const Done& done) {
    const auto on_answer = [this, done, is_about_key = key_id.has_value()](const std::string& trouble) {
        surroundings_.post([done, is_in_doubt = is_about_key && !trouble.empty()] {
            constexpr const char* why = "the token's key is new to this box, and the provider does not answer";
            done(is_in_doubt ? cannot_judge(why) : nullptr);
        });
    };
    switch (watch().ask(key_id, on_answer)) {
        case ProviderWatch::Asking::under_way:
            return;
        case ProviderWatch::Asking::no_such_key:
            return done(if_absent);
        case ProviderWatch::Asking::not_now:
            return done(
                cannot_judge("this box must ask the provider about that token, and has just done so: try again"));
    }
}

void People::remember(const std::string& hash, PersonPtr person) {
    if (recent_.size() >= remembered) {
        // Freeing them takes milliseconds.
        boost::asio::post(verifier_,
                          [dropped = std::make_shared<Verified>(std::exchange(earlier_, {}))] { dropped->clear(); });
        earlier_.swap(recent_);
    }
    recent_.insert_or_assign(hash, std::move(person));
}

void People::forget_unless_under(const Login& login) {
    if (std::exchange(verified_under_, login.set_in) == login.set_in) return;
    recent_.clear();
    earlier_.clear();
}

People::Expiry People::expiry_of(const Person& person, bool is_session, const MapPtr& map) {
    const WallTime now = surroundings_.clock();
    WallTime end = person.expires;
    if (end <= now && is_session && map && map->login() != nullptr) {
        const std::optional<WallTime> away_since = watch().provider(map)->away_since;
        if (!away_since && now < end + Login::outage_doubt && watch().reached_at() < end) return Expiry::unsettled;
        if (away_since && *away_since <= end) end += Login::longest_grace;
    }
    if (end <= now) return Expiry::past;
    next_expiry_ = std::min(next_expiry_, end);
    return Expiry::ahead;
}

bool People::is_key_withdrawn(const Person& person, const MapPtr& map) const {
    if (person.key == 0 || !map || map->login() == nullptr) return false;
    const ProviderPtr provider = watch().provider(map);
    return std::ranges::count(provider->keys, person.key, fingerprint_of_key) == 0;
}

bool People::take_changes() {
    const std::uint64_t news = watch().news_count();
    if (std::exchange(news_taken_, news) == news && surroundings_.clock() < next_expiry_) return false;
    next_expiry_ = WallTime::max();
    return true;
}

}  // namespace tandem::gateway
