#include "gateway/sign_on/persons_grant.hpp"

#include <boost/algorithm/hex.hpp>

namespace tandem::gateway {
namespace {

struct PersonInSession {
    std::string name;
    std::string identity;
    WallTime expires;
    std::vector<wire::Fixed64> rules;
};

}  // namespace

// The owner comes from the subject, so it outlasts a renewed token, a new name and new groups.
Grant grant_of(std::shared_ptr<const Person> person) {
    const Right& widest = person->rights.front();
    Grant grant{{person->name, person->identity, widest.role, widest.prefix}};
    grant.owner = std::string(person_mark) + person->identity;
    grant.person = std::move(person);
    return grant;
}

void fit_to_need(Grant& grant, const Need& need, std::string_view wanted) {
    if (!grant.person || grant.person->rights.size() == 1) return;
    const std::vector<Right>& rights = grant.person->rights;
    const Right& highest = *std::ranges::max_element(rights, {}, &Right::role);
    const auto suffices = [&](const Right& right) { return right.role >= need.role; };
    auto chosen = std::ranges::find_if(rights, [&](const Right& right) {
        return suffices(right) && (wanted.starts_with(right.prefix) || right.prefix.starts_with(wanted));
    });
    if (chosen == rights.end()) chosen = std::ranges::find_if(rights, suffices);
    const Right& first = chosen == rights.end() ? highest : *chosen;
    grant.role = first.role;
    grant.prefix = first.prefix;
    grant.more_prefixes.clear();
    for (const Right& right : rights) {
        if (right.role < need.role || right.prefix.starts_with(first.prefix)) continue;
        grant.more_prefixes.push_back(right.prefix);
        grant.role = std::min(grant.role, right.role);
    }
}

bool is_person_listed_in(const Map& map, const Grant& grant) {
    const Login* const login = map.login();
    return login != nullptr && !(grant.session && login->has_ended(grant.session->serial)) &&
           std::ranges::all_of(grant.person->rights, [&](const Right& right) { return login->has_rule(right.rule); });
}

std::string describe_for_session(const Person& person) {
    std::vector<Right> reading = person.rights;
    for (Right& right : reading) right.role = TokenRole::read;
    PersonInSession described{person.name, person.identity, person.expires};
    for (const Right& right : distinct_rights(std::move(reading))) described.rules.push_back(right.rule);
    return boost::algorithm::hex_lower(wire::encode(described));
}

std::shared_ptr<const Person> person_of_session(std::string_view described, const Login& login) {
    const auto kept = wire::decode<PersonInSession>(boost::algorithm::unhex(std::string(described)));
    if (!kept) return nullptr;
    Person person{kept->name, kept->identity, {}, kept->expires};
    for (const wire::Fixed64 id : kept->rules) {
        const auto rule = std::ranges::find(login.roles, id, &GroupRole::id);
        if (rule == login.roles.end()) return nullptr;
        person.rights.push_back({id, TokenRole::read, rule->prefix});
    }
    return std::make_shared<const Person>(std::move(person));
}

}  // namespace tandem::gateway
