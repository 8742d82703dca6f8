// The inputs of one connection in the binary protocol, and the producer that numbers them.
#pragma once

#include "gateway/binary/binary_schemas.hpp"
#include "gateway/dispatch/caller.hpp"
#include "gateway/services.hpp"
#include "protocol/client_frames.hpp"

namespace tandem::gateway {

class BinaryInputs {
public:
    BinaryInputs(Services& services, BinarySchemas& schemas) : services_(services), schemas_(schemas) {}

    void take(const from_client::Producer& producer);
    // These throw a Refusal. The answer to an input goes to `caller`.
    void take(const Grant& token, const from_client::Input& input, std::shared_ptr<Caller> caller);
    void take(const Grant& token, const from_client::KeyedInput& input, std::shared_ptr<Caller> caller);
    void take(const Grant& token, const from_client::Received& received);

    [[nodiscard]] bool has_expiring_producer() const { return producer_expiry_ != WallTime::max(); }
    // From now on a held cluster saves these inputs, if they are an admin's.
    void ask_past_hold() { asks_past_hold_ = true; }

private:
    void take_input(const Grant& token, const from_client::Input& input, ByteView key, std::shared_ptr<Caller>& caller);
    void pass_on(const Grant& token, const from_client::Input& input, ByteView key, std::shared_ptr<Caller>& caller,
                 ByteView message, InputNotes notes);
    [[nodiscard]] std::string_view name_of(ByteView message) const;
    ByteView message_to_log(const from_client::Input& input);

    Services& services_;
    BinarySchemas& schemas_;
    std::optional<ProducerId> producer_;
    std::string producer_name_;
    WallTime producer_expiry_ = WallTime::max();
    bool asks_past_hold_ = false;
};

}  // namespace tandem::gateway
