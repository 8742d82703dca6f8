#include "tools/kafka/avro_values.hpp"

#include <fmt/format.h>

namespace tandem::kafka {

AvroValues::AvroValues(const OutOptions& options, PatientClient& client) : options_(options), client_(client) {
    avro::check_registry(options.registry, client);
    const auto consumer = client.ask({.target = "/v1/consumers/" + rest::percent_encode(options.consumer)}).json();
    has_one_type_ = consumer.at("types").as_array().size() == 1;
    module_ = fetch_module(client);
}

void AvroValues::require_same_types() {
    using namespace std::chrono_literals;
    for (;; client_.pause(100ms)) {
        const rest::Response running = client_.ask({.target = "/v1/schema?encoded=true"});
        if (running.body != module_->encoded()) throw TypesChanged();
        if (!running.headers.contains("tandem-deploying")) return;
    }
}

// A shard may switch before the box that is asked has heard that the deploy is over.
void AvroValues::await_other_types() {
    using namespace std::chrono_literals;
    for (const Instant end = steady_now() + 5s; steady_now() < end; client_.pause(100ms)) require_same_types();
}

AvroValues::Known& AvroValues::find(const std::string& type) {
    if (const auto known = known_.find(type); known != known_.end()) return known->second;
    const auto message = std::ranges::find(module_->messages(), type, &schema::Message::name);
    if (message == module_->messages().end()) throw avro::BadValue("the running module has no such type");
    return known_.try_emplace(type, module_, message->type).first->second;
}

std::string_view AvroValues::encode(const std::string& type, std::string_view json) {
    try {
        Known& known = find(type);
        value_ = avro::frame_for(0);
        const std::string left_out = known.encoder.append(json, value_);
        if (!left_out.empty() && !known.lost_fields.contains(left_out)) {
            await_other_types();
            if (!options_.drops_lost_fields) {
                throw std::runtime_error(fmt::format(
                    "a record has the field {}, which the running module's {} lacks. To write such records without it, "
                    "give --drop-lost-fields",
                    left_out, type));
            }
            log("The running module's {} has no field {}, so older records go without it.", type, left_out);
            known.lost_fields.insert(left_out);
        }
        if (!known.schema_id) {
            const std::string subject = options_.topic + '-' + (has_one_type_ ? "value" : type);
            known.schema_id = avro::register_schema(options_.registry, subject, known.encoder.schema(), client_);
        }
        const std::string frame = avro::frame_for(*known.schema_id);
        return value_.replace(0, frame.size(), frame);
    } catch (const avro::BadValue& error) {
        await_other_types();
        throw std::runtime_error(fmt::format("cannot write a {:?} in Avro: {}", type, error.what()));
    }
}

}  // namespace tandem::kafka
