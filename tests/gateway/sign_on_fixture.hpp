// A small real cluster that accepts the tokens of a real OpenID provider.
#pragma once

#include "fixture.hpp"
#include "support/openid/provider.hpp"

namespace tandem {

class SignOnTest : public GatewayTest {
protected:
    SignOnTest() { EXPECT_EQ(set_login().status, 0); }

    support::Outcome set_login(const std::vector<std::string>& roles = {"all=read", "ops=send", "boss=admin",
                                                                        "north=send:tally/n", "south=admin:tally/s"}) {
        std::vector<std::string> words{"login", "set", "--issuer", provider.issuer(), "--audience", "tandem"};
        if (!name_claim.empty()) words.insert(words.end(), {"--name-claim", name_claim});
        for (const std::string& role : roles) words.insert(words.end(), {"--role", role});
        return cluster.tandem(words);
    }

    static Headers showing(std::string_view token) { return {{"Authorization", fmt::format("Bearer {}", token)}}; }
    [[nodiscard]] rest::Response caller(std::string_view token) const {
        return insist({"GET", "/v1/caller", "", showing(token)});
    }
    [[nodiscard]] std::string session_of(std::string_view token) const {
        return insist({"POST", "/v1/session?bearer=true", "", showing(token)}).json().at("token").as_string().c_str();
    }
    [[nodiscard]] rest::Response add_as(std::string_view token, const std::string& key, std::uint64_t seq = 1) const {
        Headers headers = showing(token);
        headers.insert({{"Tandem-Producer", "console"}, {"Tandem-Seq", std::to_string(seq)}});
        return insist({"POST", "/v1/processes/tally/" + key + "/inputs/Add", R"({"amount":1})", headers});
    }
    // Returns what `prepare` has made of a short-lived token while that was still good. On a machine that stalls, it
    // tries again with a longer life.
    auto before_expiry(const std::string& account, const auto& prepare) {
        for (int life = short_life;; life *= 2) {
            const std::string token = provider.mint(account, {{"seconds", life}});
            try {
                auto prepared = prepare(token);
                if (caller(token).problem() != "the token has expired") return prepared;
            } catch (const std::exception&) {
                if (caller(token).problem() != "the token has expired") throw;
            }
        }
    }
    void await_expiry(std::string_view token) const {
        EXPECT_TRUE(support::eventually([&] { return caller(token).problem() == "the token has expired"; }));
    }

    // Long enough for a test to use a token before its end, and short enough to wait for.
    static constexpr int short_life = 6;
    support::OpenIdProvider provider;
    std::string name_claim = "preferred_username";
};

}  // namespace tandem
