// The commands of single sign-on. Each throws if it fails.
#pragma once

#include "tools/cli/session.hpp"

namespace tandem::cli {

struct LoginSetting {
    std::string issuer;
    std::string audience;
    std::vector<std::string> roles;  // Each is GROUP=ROLE or GROUP=ROLE:PREFIX.
    std::filesystem::path ca_file;
    std::optional<std::string> client_id;
    std::optional<std::string> scope;
    std::optional<std::string> groups_claim;
    std::optional<std::string> name_claim;
};

struct SignInOptions {
    bool by_device_code = false;
    std::uint16_t port = 0;
};

// As the route takes it. Throws std::invalid_argument.
boost::json::object read_group_role(std::string_view text);

void set_login(Session& session, const LoginSetting& setting);
void show_login(Session& session);
void remove_login(Session& session);

void sign_in(const SessionOptions& options, const SignInOptions& how);
void sign_out(const SessionOptions& options);
void print_signed_token(const SessionOptions& options);
void show_caller(Session& session);

}  // namespace tandem::cli
