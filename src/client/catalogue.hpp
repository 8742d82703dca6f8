// The message types that this program and the cluster have described to each other, so that each side can read the
// other's version of a struct.
#pragma once

#include <map>
#include <tandem/client.hpp>

#include "client/connection.hpp"
#include "module/schema/schema.hpp"

namespace tandem::client {

class Catalogue {
public:
    // Describes the type to the gateway, if there is one, the first time.
    void use(const LocalType& type, Outbox* outbox);
    void attach(Outbox& outbox);

    // Throws std::runtime_error if the description is unsound.
    void learn(ByteView description);
    [[nodiscard]] std::string_view type_name(ByteView message) const;
    // The message's fields as a value of the wanted type. Throws ClientError.
    std::string convert(ByteView message, const LocalType& wanted);
    std::string convert_state(std::string_view process, const to_client::State& state, const LocalType& wanted);

private:
    const schema::Schema& schema_of(const LocalType& type);
    // These two append to `out` only if they succeed.
    schema::Problem read_as(const LocalType& wanted, const schema::Schema& from, schema::TypeId type, ByteView value,
                            Buffer& out);
    bool read_as_running(const LocalType& wanted, const schema::Schema& from, const schema::Message& sent,
                         ByteView value, Buffer& out);

    std::map<std::uint32_t, schema::Schema> local_;  // All three are by fingerprint.
    std::map<std::uint32_t, ByteView> sent_;
    std::map<std::uint32_t, std::shared_ptr<const schema::Schema>> remote_;
    std::vector<std::shared_ptr<const schema::Schema>> described_;  // By this gateway, in order.
};

}  // namespace tandem::client
