// The dashboard's static files, which are the same for every cluster and so need no token.
#include <array>

#include "gateway/http/dashboard_files.hpp"
#include "gateway/http/routes.hpp"

namespace tandem::gateway {
namespace {

// No inline script runs, so a process's name or state could not become code even if the page mishandled it.
constexpr std::string_view page_policy =
    "Content-Security-Policy: default-src 'self'; connect-src *; img-src 'self' data:; frame-ancestors 'none'\r\n";

std::string_view content_type_of(std::string_view file) {
    constexpr auto types = std::to_array<std::pair<std::string_view, std::string_view>>({
        {".html", "text/html; charset=utf-8"},
        {".js", "text/javascript; charset=utf-8"},
        {".css", "text/css; charset=utf-8"},
        {".svg", "image/svg+xml"},
    });
    for (const auto& [ending, type] : types) {
        if (file.ends_with(ending)) return type;
    }
    return "text/plain; charset=utf-8";
}

}  // namespace

void get_dashboard_file(Exchange& exchange) {
    const auto& path = exchange.target.segments();
    const std::string name = path.empty() ? "index.html" : path.back();
    const auto files = dashboard_files();
    const auto found = std::ranges::find(files, name, &EmbeddedFile::name);
    if (found == files.end()) throw Refusal("the dashboard has no such file", Status::not_found);
    exchange.reply.send({Status::ok, found->contents, content_type_of(name), page_policy});
}

}  // namespace tandem::gateway
