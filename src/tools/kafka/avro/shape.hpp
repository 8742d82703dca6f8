// What a schema says of its values that the library forgets: above all, their logical types.
#pragma once

#include <boost/json/value.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "module/schema/schema.hpp"

namespace tandem::kafka::avro {

struct Shape {
    struct Part {
        std::string name;  // Of a field, or of the variant's alternative that a branch fits.
        const Shape* shape = nullptr;
    };

    std::string kind;  // As the schema spells it, or "union".
    std::string name;  // Without its namespace. Unless the type has one, it is the kind.
    std::string logical_type;
    std::int64_t scale = 0;   // Of a decimal.
    std::vector<Part> parts;  // Fields, branches or symbols, or else the items of an array or a map.
};

class Shapes {
public:
    // The library must have accepted the schema.
    explicit Shapes(const boost::json::value& schema) : root_(read(schema, "")) {}

    [[nodiscard]] const Shape& root() const { return *root_; }
    [[nodiscard]] bool is_recursive() const { return is_recursive_; }

private:
    const Shape* read(const boost::json::value& schema, const std::string& space);
    const Shape* read_object(const boost::json::object& schema, std::string space);

    std::deque<Shape> all_;
    std::map<std::string, const Shape*> by_full_name_;
    std::set<const Shape*> unfinished_;
    bool is_recursive_ = false;
    const Shape* root_;
};

// The unit of a module's field that holds such a time unchanged, or empty if the logical type is no time.
std::string_view unit_of(std::string_view logical_type);
// Times pass as numbers. So it is a problem if one meets a field whose type has another unit.
[[nodiscard]] schema::Problem check_units(const Shape& shape, const schema::Schema& module, schema::TypeId type);

}  // namespace tandem::kafka::avro
