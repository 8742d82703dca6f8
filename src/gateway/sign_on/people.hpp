// The people whose signed tokens one gateway has verified. For the gateway's thread, which never checks a signature and
// never waits for the provider: a token that it has not seen is put aside, and is a look-up from then on.
#pragma once

#include <exception>

#include "gateway/sign_on/provider_watch.hpp"
#include "gateway/sign_on/signed_token.hpp"

namespace tandem::gateway {

using PersonPtr = std::shared_ptr<const Person>;

// The box can judge the request once `People::settle` has ended.
class Unsettled : public CannotJudge {
public:
    // With no token, the question is whether the provider is away.
    explicit Unsettled(std::string_view token = {})
        : CannotJudge("this box has yet to check that token: try again"), token_(token) {}

    [[nodiscard]] const std::string& token() const { return token_; }

private:
    std::string token_;
};

class People {
public:
    // The gateway remembers at least so many tokens, and at most twice as many.
    static constexpr std::size_t remembered = 16'384;
    static constexpr std::size_t most_verifying = 1024;

    struct Surroundings {
        std::shared_ptr<ProviderWatch> watch;
        std::function<MapPtr()> newest_map;
        std::function<WallTime()> clock;
        std::function<void(std::function<void()>)> post;  // As in Services.
    };
    // It gets a Refusal, or null if the request should be judged again.
    using Done = std::function<void(std::exception_ptr)>;

    explicit People(Surroundings surroundings);

    [[nodiscard]] ProviderWatch& watch() const { return *surroundings_.watch; }

    // The map must have a Login. Throws Unsettled unless the token has been verified under that.
    [[nodiscard]] PersonPtr find(std::string_view token, const std::string& hash, const MapPtr& map);
    // `done` is called in a later turn.
    void settle(const Unsettled& question, const Done& done);

    enum class Expiry : std::uint8_t { ahead, past, unsettled };
    // A session goes on while the provider cannot renew its token. The map may be null.
    [[nodiscard]] Expiry expiry_of(const Person& person, bool is_session, const MapPtr& map);
    [[nodiscard]] bool is_key_withdrawn(const Person& person, const MapPtr& map) const;
    // Whether either of those two may have changed for somebody, since the last call.
    [[nodiscard]] bool take_changes();

private:
    using Verified = std::unordered_map<std::string, PersonPtr>;  // By the token's hash.

    void verify(const std::string& token, const Done& done);
    void on_wrong_key(const std::string& token, const WrongKey& refusal, const Provider& tried, const Done& done);
    void ask_provider_about(const std::optional<std::string>& key_id, const std::exception_ptr& if_absent,
                            const Done& done);
    void remember(const std::string& hash, PersonPtr person);
    void forget_unless_under(const Login& login);

    Surroundings surroundings_;
    std::uint64_t verified_under_ = 0;  // As Login::set_in.
    Verified recent_;
    Verified earlier_;
    std::size_t verifying_ = 0;
    WallTime next_expiry_ = WallTime::max();  // Among those that were ahead when they were last asked for.
    std::uint64_t news_taken_ = 0;
    boost::asio::thread_pool verifier_{1};
};

}  // namespace tandem::gateway
