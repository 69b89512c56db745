export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => count.toLocaleString("en-US");
export const formatSentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

/** Leaves unchanged text alone, which keeps a selection and does not repeat an announcement. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}
