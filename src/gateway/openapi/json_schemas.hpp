// A module's types in JSON Schema, as module/schema/json.hpp reads and writes them.
#pragma once

#include <boost/json/object.hpp>
#include <map>

#include "module/schema/schema.hpp"

namespace tandem::gateway {

class JsonSchemas {
public:
    // Each struct and enum that is met goes into `components`, under a name that is free there.
    JsonSchemas(const schema::Schema& module, boost::json::object& components)
        : module_(module), components_(components) {}

    boost::json::object of(schema::TypeId id);

private:
    boost::json::object reference_to(schema::TypeId id, std::string name);
    boost::json::object of_struct(const schema::Type& type);
    boost::json::object of_tuple(const schema::Type& type);
    boost::json::object of_collection(const schema::Type& type);

    const schema::Schema& module_;
    boost::json::object& components_;
    std::map<schema::TypeId, std::string> names_;
};

}  // namespace tandem::gateway
