// What a person may do, with a signed token or with a session that one has begun.
#pragma once

#include "gateway/access.hpp"
#include "gateway/sign_on/signed_token.hpp"

namespace tandem::gateway {

Grant grant_of(std::shared_ptr<const Person> person);
// The part of `is_listed_in` that is only for people.
bool is_person_listed_in(const Map& map, const Grant& grant);

// In hexadecimal, for a session's key.
std::string describe_for_session(const Person& person);
// The inverse, with rights that only read. It is null if the Login has lost one of those.
std::shared_ptr<const Person> person_of_session(std::string_view described, const Login& login);

}  // namespace tandem::gateway
