#include "module/schema/declared_fields.hpp"

#include <boost/container/flat_set.hpp>

#include "module/schema/walk.hpp"

namespace tandem::schema {

// It walks with a list rather than by recursion, because a type may contain itself and a client's may be of any depth.
Problem check_declared_fields(const Schema& client, TypeId declared, const Schema& module, TypeId actual) {
    using Pair = std::pair<TypeId, TypeId>;
    constexpr std::size_t usual_structs = 8;
    boost::container::small_flat_set<Pair, usual_structs> seen;
    boost::container::small_vector<Pair, usual_structs> open{{declared, actual}};
    const auto visit = [&](TypeId clients, TypeId modules) {
        if (!client.type(clients).parts.empty() && seen.emplace(clients, modules).second)
            open.emplace_back(clients, modules);
    };
    while (!open.empty()) {
        const auto [clients_id, modules_id] = open.back();
        open.pop_back();
        const Type& clients = client.type(clients_id);
        const Type& modules = module.type(modules_id);
        if (clients.kind == Kind::optional) {
            visit(clients.parts[0].type, modules_id);
        } else if (modules.kind == Kind::optional) {
            visit(clients_id, modules.parts[0].type);
        } else if (clients.kind == Kind::structure && modules.kind == Kind::structure) {
            for (const auto& field : clients.parts) {
                const auto* const match = find_field(modules, field.name);
                if (match == nullptr) {
                    return fmt::format("{}: unknown field {}; the fields are: {}", modules.name, in_quotes(field.name),
                                       names_in(modules.parts));
                }
                visit(field.type, match->type);
            }
        } else {
            for (std::size_t part = 0; part < std::min(clients.parts.size(), modules.parts.size()); ++part) {
                visit(clients.parts[part].type, modules.parts[part].type);
            }
        }
    }
    return std::nullopt;
}

}  // namespace tandem::schema
