// The types that the two ends of a connection in the binary protocol have described to each other.
#pragma once

#include <deque>

#include "gateway/binary/outlet.hpp"

namespace tandem::gateway {

class BinarySchemas {
public:
    using Schema = schema::Schema;

    BinarySchemas(const Catalog& catalog, Outlet& outlet) : catalog_(catalog), outlet_(outlet) {}

    // Throws a Refusal if it is malformed, or one too many.
    void take(const from_client::Describe& describe);
    // Null unless the client has described that message's type.
    [[nodiscard]] const Schema* clients_schema_of(ByteView message) const {
        const auto described = clients_types_.find(schema::fingerprint_in(message));
        return described == clients_types_.end() ? nullptr : described->second;
    }
    // Returns its place among the schemas that this client has been sent.
    std::uint32_t describe(const Schema& schema);

private:
    void send_schema(const Schema& schema);

    const Catalog& catalog_;
    Outlet& outlet_;
    std::deque<Schema> clients_schemas_;
    boost::unordered_flat_map<std::uint32_t, const Schema*> clients_types_;
    std::size_t described_bytes_ = 0;
    std::vector<const Schema*> sent_schemas_;
};

}  // namespace tandem::gateway
