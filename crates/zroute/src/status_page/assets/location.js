// The searches and the selection are kept in the URL's query, so that a reload or a copied link shows the same view.

/** @type {(name: string) => string} */
export const getParameter = (name) => new URLSearchParams(location.search).get(name) ?? "";

/** @param {Record<string, string>} parameters An empty value removes its parameter. */
export function setParameters(parameters) {
  const url = new URL(location.href);
  for (const [name, value] of Object.entries(parameters)) {
    if (value) url.searchParams.set(name, value);
    else url.searchParams.delete(name);
  }
  history.replaceState(null, "", url);
}
