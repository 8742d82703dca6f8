// `tandem inputs`: lists the clients' inputs that boxes' journals still hold. It only reads the disks. After a
// recovery that has removed those boxes, this is how an operator learns what was lost.
#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// Gives `say` a JSON object for each input that was logged from `since` on, in order for each process. It lists each
// once, and marks those that may never have been committed. It cannot tell which copies were refused, so it also marks
// an input that was sent before `since` too, or again behind other inputs. Returns the
// time from which the list is sure to be complete, which is later than `since` if a journal has been trimmed.
WallTime list_logged_inputs(const std::vector<std::filesystem::path>& data_folders, WallTime since,
                            const std::function<void(std::string_view line)>& say);

}  // namespace tandem
