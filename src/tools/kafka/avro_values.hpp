// The values that `kafka out` writes with `--format avro`. A record comes as its bytes, whose fingerprint names the
// type that it was emitted with. It is converted to the running module's type by a deploy's rules, or else keeps its
// own. So no value is ever read as one of another type.
#pragma once

#include <map>

#include "tools/kafka/avro/encoder.hpp"
#include "tools/kafka/bridges.hpp"

namespace tandem::kafka {

class AvroValues {
public:
    struct Value {
        std::string_view type;
        std::string_view bytes;  // They last until the next call.
    };

    AvroValues(const OutOptions& options, PatientClient& client);

    // `running` names the module that ran when the stream gave the message, and may be empty. Throws
    // std::runtime_error if the record cannot be written, or Stopped.
    Value encode(ByteView message, const std::string& running);

private:
    // One of a module's messages, as the topic has it.
    struct Form {
        Form(std::shared_ptr<const schema::Schema> its_module, const schema::Message& its_message)
            : module(std::move(its_module)), message(its_message), encoder(module, message.type) {}

        std::shared_ptr<const schema::Schema> module;
        const schema::Message& message;
        avro::Encoder encoder;
        std::optional<std::uint32_t> schema_id;
    };
    // What becomes of one type's records while one module runs.
    struct Route {
        Form* own = nullptr;
        Form* running = nullptr;         // Null if that module has the very type, or no successor to it.
        std::vector<std::string> notes;  // Fields that Avro does not show, and so cannot lose.
        bool has_logged_loss = false;
    };

    Form& form_of(const std::shared_ptr<const schema::Schema>& module, const schema::Message& message);
    Route plan_route(std::uint32_t fingerprint, const std::string& running);
    // Into `converted_`. False if the running module's type cannot hold this value.
    bool convert(Route& route, ByteView body);
    std::uint32_t register_schema(const Form& form);
    Value write(Form& form, ByteView body);

    const OutOptions& options_;
    PatientClient& client_;
    bool has_one_type_ = false;
    std::map<const schema::Message*, Form> forms_;
    std::map<std::string, std::map<std::uint32_t, Route>> routes_;  // By module and fingerprint.
    Buffer converted_;
    std::string value_;
};

}  // namespace tandem::kafka
