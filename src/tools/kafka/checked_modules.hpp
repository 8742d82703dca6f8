// JSON does not say what its numbers count, so a deploy could give them another meaning. A batch with such values names
// the modules that they were checked against, and the cluster lets no other read it.
#pragma once

#include <deque>
#include <span>

#include "tools/kafka/avro/shape.hpp"
#include "tools/kafka/bridges.hpp"

namespace tandem::kafka {

// Throws std::runtime_error if the options do not fit the running module. Otherwise a typing mistake would send the
// whole topic to that for bad records.
void check_destination(const InOptions& options, PatientClient& client);

// An Avro schema whose values a module could misread.
struct DelicateSchema {
    std::uint32_t id = 0;
    const avro::Shape* shape = nullptr;

    friend bool operator==(const DelicateSchema&, const DelicateSchema&) = default;
};

// For one thread.
class CheckedModules {
public:
    CheckedModules(const InOptions& options, PatientClient& client) : options_(options), client_(client) {}

    // The query of a batch that has values of these schemas. It is empty if any module may read them.
    [[nodiscard]] std::string query_for(std::span<const DelicateSchema> schemas);
    // Takes in a module that the cluster has asked for. The problem says why it must not read such a batch.
    [[nodiscard]] schema::Problem admit(const std::string& name, std::span<const DelicateSchema> schemas);

private:
    struct Module {
        std::string name;
        std::shared_ptr<const schema::Schema> types;
        std::map<std::uint32_t, schema::Problem> verdicts;  // By schema.
    };

    [[nodiscard]] schema::Problem judge(Module& module, std::span<const DelicateSchema> schemas) const;

    const InOptions& options_;
    PatientClient& client_;
    std::deque<Module> modules_;  // The latest that the cluster has asked for.
};

}  // namespace tandem::kafka
