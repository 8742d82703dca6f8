#include "gateway/binary/binary_schemas.hpp"

namespace tandem::gateway {

void BinarySchemas::take(const from_client::Describe& describe) {
    described_bytes_ += describe.schema.size();
    if (described_bytes_ > limits::described_bytes) throw Refusal("too many types were described");
    try {
        const Schema& schema = clients_schemas_.emplace_back(describe.schema, limits::described_names);
        for (const schema::Message& message : schema.messages()) clients_types_[message.fingerprint] = &schema;
    } catch (const std::runtime_error& error) {
        throw Refusal(error.what());
    }
}

std::uint32_t BinarySchemas::describe(const Schema& schema) {
    const auto place = std::ranges::find(sent_schemas_, &schema) - sent_schemas_.begin();
    if (place == std::ssize(sent_schemas_)) send_schema(schema);
    // The client takes the last for the running one, and so tells a field that an old record lacks from a misspelt
    // one.
    const Schema* const running = catalog_.current();
    if (running != nullptr && running != sent_schemas_.back()) send_schema(*running);
    return static_cast<std::uint32_t>(place);
}

void BinarySchemas::send_schema(const Schema& schema) {
    sent_schemas_.push_back(&schema);
    outlet_.send_frame(to_client::Describe{schema.encoded()});
}

}  // namespace tandem::gateway
