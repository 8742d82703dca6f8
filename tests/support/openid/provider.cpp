#include "support/openid/provider.hpp"

#include <fmt/format.h>

#include "client/rest/connection.hpp"

namespace tandem::support {

OpenIdProvider::OpenIdProvider(const std::vector<std::string>& dashboards) {
    if (!std::filesystem::exists(OPENID_LIBRARY)) throw std::runtime_error("run scripts/fetch-openid-provider first");
    std::vector<std::string> words{"/usr/bin/env", "node", OPENID_SCRIPT, OPENID_LIBRARY,
                                   std::to_string(ports_.first())};
    words.insert(words.end(), dashboards.begin(), dashboards.end());
    program_ = std::make_unique<Program>(words);
    if (!eventually([&] { return program_->out().find("steerable") != std::string::npos; }))
        throw std::runtime_error("the provider did not start: " + program_->finish(std::chrono::seconds(1)).err);
}

std::string OpenIdProvider::issuer() const {
    return fmt::format("http://127.0.0.1:{}", ports_.first());
}

std::string OpenIdProvider::steering_url() const {
    return fmt::format("http://127.0.0.1:{}", ports_.first() + 1);
}

std::string OpenIdProvider::token_of(std::string_view account) const {
    return std::string(steer("/token", {{"account", account}}).as_string());
}

std::string OpenIdProvider::mint(std::string_view account, boost::json::object order) const {
    order["account"] = account;
    return std::string(steer("/mint", order).as_string());
}

boost::json::value OpenIdProvider::steer(const char* path, const boost::json::object& order) const {
    const rest::Response response =
        rest::Connection({}, steering_url(), patience).call({"POST", path, boost::json::serialize(order)}, patience);
    if (!response.ok()) throw std::runtime_error(response.body);
    return response.json();
}

}  // namespace tandem::support
