// Asks an OpenID provider, and waits for its answer. It checks certificates, follows no redirection, and uses plain
// HTTP only on loopback. Every failure is a std::runtime_error that names the URL.
#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <stop_token>
#include <string>

#include "cluster/map/login.hpp"

namespace tandem::gateway {

using Form = std::map<std::string, std::string>;

struct ProviderAnswer {
    long status = 0;
    boost::json::object body;
};

// As a URL's query.
std::string encode_form(const Form& form);
// Empty unless the member is text.
std::string text_member(const boost::json::object& object, std::string_view name);

void require_safe_url(const std::string& url);
// It posts the form, unless that is empty.
ProviderAnswer ask_provider(const std::string& url, const std::string& ca, const Form& form, Duration patience,
                            const std::stop_token& stop = {});
// Its addresses, and those of its keys that can check a token.
Provider discover_provider(const std::string& issuer, const std::string& ca, const std::stop_token& stop);
// Drops the scopes that it did not offer before. What a provider offers may be only for its other clients, and a
// sign-in that asks for such a scope fails.
void keep_within_scope(Provider& found, const Provider& before);

}  // namespace tandem::gateway
