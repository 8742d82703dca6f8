// A real OpenID provider on loopback, whose one client and audience is "tandem". See provider.ts.
#pragma once

#include <boost/json.hpp>

#include "support/program.hpp"
#include "tools/launch/free_ports.hpp"

namespace tandem::support {

class OpenIdProvider {
public:
    // Returns once it serves. Throws if scripts/fetch-openid-provider has not been run.
    explicit OpenIdProvider(const std::vector<std::string>& dashboards = {});

    [[nodiscard]] std::string issuer() const;
    [[nodiscard]] std::string steering_url() const;
    // The account "ann+ops+all" is ann, in the groups ops and all. This signs in as a person would.
    [[nodiscard]] std::string token_of(std::string_view account) const;
    // Signed with its key, though it has not issued it. `order` says what is to be odd about it.
    [[nodiscard]] std::string mint(std::string_view account, boost::json::object order = {}) const;
    boost::json::value steer(const char* path, const boost::json::object& order = {}) const;  // NOLINT(*-nodiscard)

private:
    FreePorts ports_{2};
    std::unique_ptr<Program> program_;
};

}  // namespace tandem::support
