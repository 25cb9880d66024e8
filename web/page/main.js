// Starts each part of the page. What the user has chosen is in state.js, and the queries that are loaded are in finder.js.

import { readAddress, startAddress } from "./address.js";
import { startAlerts } from "./alerts.js";
import { get, retry } from "./api.js";
import { startCluster } from "./cluster.js";
import { startColours } from "./colours.js";
import { startDemo } from "./demo.js";
import { startDetail } from "./detail.js";
import { startFinding } from "./finder.js";
import { startEdit } from "./edit.js";
import { startForm } from "./form.js";
import { startHeader } from "./header.js";
import { startLastMonth } from "./history/backfill.js";
import { startHistory } from "./history/form.js";
import { startList } from "./list.js";
import { startMap } from "./map.js";
import { startPlaces } from "./places.js";
import { finishSignIn, offerSignIn } from "./signin.js";
import { startSpeeds } from "./speeds.js";
import { chosenID, extraGraceMS, followZone, keepUpToDate, loadStatus } from "./state.js";
import { startStations } from "./stations.js";
import { startStreets } from "./streets.js";
import { startWorst } from "./worst.js";

const USUAL_GRACE_MS = 500;

await finishSignIn();
readAddress();
const settings = await retry(() => get("page/settings.json"));
if (settings.sign_in) offerSignIn();
const city = await retry(() => get("v1/city"));
extraGraceMS.set(Math.max(0, city.grace_ms - USUAL_GRACE_MS));
followZone(city);
await retry(loadStatus);
if (settings.demo && !chosenID.value) chosenID.set("stadium");

const map = startMap(city);
startAddress();
startHeader(map, settings);
startStreets(map);
startFinding(map);
startColours(settings);
startPlaces(map);
startSpeeds(map, city);
startStations(map, city);
startList(map);
startWorst(map);
startForm(map, city);
startDetail(city);
startEdit(city);
startHistory(city, settings);
startLastMonth(city);
startAlerts();
startCluster(map, city, settings.demo ? startDemo(map, city) : undefined);
keepUpToDate(settings);
